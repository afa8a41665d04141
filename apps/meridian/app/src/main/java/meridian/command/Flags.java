package meridian.command;

import meridian.graph.BadInputException;

/** Checks on the values of flags. */
public final class Flags {
  private Flags() {}

  public static int within(String flag, long value, int least, int most) {
    if (value < least || value > most) {
      throw new BadInputException(
          "%s must be from %d to %d, not %d".formatted(flag, least, most, value));
    }
    return (int) value;
  }
}
