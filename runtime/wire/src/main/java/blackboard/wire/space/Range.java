package blackboard.wire.space;

import blackboard.wire.codec.Since;
import java.util.Optional;

/**
 * The part of a {@link Filter} that asks for tuples in the order of a field.
 *
 * @param from the least value that matches
 * @param below the least value that is too large to match
 * @param byArrival whether tuples with equal values are in the order of their rows' numbers
 */
@Since(5)
public record Range(
    int field, Optional<Rank> from, Optional<Rank> below, boolean descending, boolean byArrival) {
  public boolean contains(Rank value) {
    return (from.isEmpty() || !value.isBelow(from.get()))
        && (below.isEmpty() || value.isBelow(below.get()));
  }
}
