package blackboard.wire.space;

import java.util.OptionalLong;

/**
 * A taken tuple, with all that its partition needs to put it back as it was.
 *
 * @param isNumbered whether its row is its place in a plain bag's order, and not the program's
 * @param arrivedMillis by the partition's clock, if a rule waits for its age
 * @param deliveries how often it had been leased
 */
public record Away(
    Position position,
    byte[] bytes,
    boolean isNumbered,
    OptionalLong arrivedMillis,
    int deliveries) {

  /** For one of which no more is known. */
  public Away(Position position, byte[] bytes) {
    this(position, bytes, false, OptionalLong.empty(), 0);
  }

  public Away withBytes(byte[] other) {
    return new Away(position, other, isNumbered, arrivedMillis, deliveries);
  }

  public Away at(Position other) {
    return new Away(other, bytes, isNumbered, arrivedMillis, deliveries);
  }
}
