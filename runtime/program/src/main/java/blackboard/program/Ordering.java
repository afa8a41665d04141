package blackboard.program;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Range;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;

/**
 * The order of a search with a {@link Range}. Each tuple has a <i>mark</i>: its place in a sorted
 * index, and a hash of its position. Clients and partitions compute the same marks, with the index
 * or without it, so one mark is a cursor for all partitions.
 */
public final class Ordering implements Comparator<Position> {
  public final Range range;
  private final RankedField field;

  /** Throws a {@link RuntimeException} if the range does not fit the type. */
  public Ordering(Layout.Type type, Range range) {
    this.range = range;
    field =
        new RankedField(
            RankedField.Place.of(
                type, Objects.checkIndex(range.field(), type.storedFields().declaredCount())));
  }

  private Ordering(RankedField field, Range range) {
    this.field = field;
    this.range = range;
  }

  /** A range between two values of one field, each encoded as for a filter. */
  public static Ordering of(
      Layout.Type type,
      int number,
      Optional<byte[]> from,
      Optional<byte[]> below,
      boolean descending) {
    var field = new RankedField(RankedField.Place.of(type, number));
    return new Ordering(
        type,
        new Range(
            number,
            from.map(field::ofValue),
            below.map(field::ofValue),
            descending,
            tiesByArrival(type)));
  }

  /** Only a plain bag numbers its rows as they arrive. */
  static boolean tiesByArrival(Layout.Type type) {
    return type.kind() == Layout.Kind.BAG;
  }

  public boolean admits(byte[] tuple) {
    try {
      return range.contains(field.in(new Input(tuple)));
    } catch (MalformedException _) {
      return false;
    }
  }

  public Position markOf(Position position, byte[] tuple) {
    return new Position(
        field.placeOf(position, new Input(tuple), range.byArrival()),
        (RankedField.hash(1, position) << 1) | (range.byArrival() ? 1 : 0));
  }

  /**
   * This order with equal values as they were when a mark was made, which its last bit tells. A bag
   * may have gained or lost a merge since.
   */
  public Ordering asAt(Position mark) {
    boolean byArrival = (mark.row() & 1) == 1;
    return new Ordering(
        field,
        new Range(range.field(), range.from(), range.below(), range.descending(), byArrival));
  }

  /** Compares two marks. */
  @Override
  public int compare(Position one, Position other) {
    return range.descending()
        ? Position.ORDER.compare(other, one)
        : Position.ORDER.compare(one, other);
  }

  /** The place in an index at which the search begins. */
  public Key start() {
    return range.descending() ? upperEnd() : lowerEnd();
  }

  /** Whether the search has left its range for good at this place. */
  public boolean hasEndedAt(Key place) {
    return compare(
            new Position(place, 0), new Position(range.descending() ? lowerEnd() : upperEnd(), 0))
        > 0;
  }

  private Key lowerEnd() {
    return range.from().map(RankedField::firstPlaceOf).orElse(new Key(Long.MIN_VALUE, 0));
  }

  private Key upperEnd() {
    return range
        .below()
        .map(RankedField::firstPlaceOf)
        .orElse(new Key(Long.MAX_VALUE, Long.MAX_VALUE));
  }
}
