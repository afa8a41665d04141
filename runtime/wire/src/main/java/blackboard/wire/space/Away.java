package blackboard.wire.space;

import blackboard.wire.codec.Since;
import java.util.OptionalLong;

/**
 * A taken tuple, with all that its partition needs to put it back as it was.
 *
 * @param isNumbered whether its row is its place in a plain bag's order, and not the program's
 * @param arrivedMillis by the partition's clock, if a rule waits for its age
 * @param deliveries how often it had been leased
 * @param arrivalNumber its place in a merged bag's order, or 0
 */
public record Away(
    Position position,
    byte[] bytes,
    boolean isNumbered,
    OptionalLong arrivedMillis,
    int deliveries,
    @Since(7) long arrivalNumber) {

  /** For one of which no more is known. */
  public Away(Position position, byte[] bytes) {
    this(position, bytes, false, OptionalLong.empty(), 0, 0);
  }

  public Away withBytes(byte[] other) {
    return new Away(position, other, isNumbered, arrivedMillis, deliveries, arrivalNumber);
  }

  public Away at(Position other) {
    return new Away(other, bytes, isNumbered, arrivedMillis, deliveries, arrivalNumber);
  }
}
