package blackboard.wire.space;

import java.util.Comparator;

/** Where a tuple lies among those of its type in a partition. Scans follow this order. */
public record Position(Key key, long row) {
  public static final Comparator<Position> ORDER =
      Comparator.comparingLong((Position it) -> it.key.high())
          .thenComparingLong(it -> it.key.low())
          .thenComparingLong(Position::row);
}
