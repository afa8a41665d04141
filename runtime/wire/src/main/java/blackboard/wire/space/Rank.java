package blackboard.wire.space;

import blackboard.wire.codec.Since;

/**
 * A field's value as numbers that sort as the values do. A value that has no order is hashed.
 *
 * @param nanos zero unless the value is a time
 */
@Since(5)
public record Rank(long whole, int nanos) {
  boolean isBelow(Rank other) {
    return whole != other.whole ? whole < other.whole : nanos < other.nanos;
  }
}
