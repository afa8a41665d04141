package blackboard.topics;

import java.util.regex.Pattern;

/** A purpose is a text that says what a group serves. Readers of all releases store the same. */
public final class Purposes {
  private static final String AFTER_LOSS = ", after accepted loss ";
  private static final Pattern LOSSES = Pattern.compile(AFTER_LOSS + "\\d+$");

  private Purposes() {}

  /** A purpose that also says how many losses of data its space has accepted. */
  public static String afterLosses(String purpose, int losses) {
    return losses == 0 ? purpose : purpose + AFTER_LOSS + losses;
  }

  /** A space stays the same through a loss. */
  public static boolean areSame(String one, String other) {
    return LOSSES.matcher(one).replaceFirst("").equals(LOSSES.matcher(other).replaceFirst(""));
  }
}
