package blackboard.program;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Rank;
import java.util.List;
import java.util.stream.IntStream;

/** Reads one field's {@link Rank} from encoded tuples. It runs none of the program's code. */
public final class RankedField {
  /**
   * Where a field lies in a tuple.
   *
   * @param types those of the stored fields before it, and then its own
   */
  @Since(5)
  public record Place(int field, List<String> types, boolean fixedWidth) {
    static Place of(Layout.Type type, int field) {
      StoredFields stored = type.storedFields();
      return new Place(
          field,
          IntStream.rangeClosed(0, stored.placesOf(field).getFirst())
              .mapToObj(it -> Ranking.simplified(stored.encodedTypeAt(it)))
              .toList(),
          type.fixedWidth());
    }
  }

  /** The nanoseconds of a time leave this many bits of a positive long to break ties. */
  private static final int TIE_BITS = 33;

  private final int number;
  private final FieldShape[] before;
  private final Ranking ranking;
  private final boolean fixedWidth;

  /** A tuple that is older than the field has its default, which is encoded as zeros. */
  private final Rank ofDefault;

  RankedField(Place place) {
    number = place.field;
    before =
        place.types.stream()
            .limit(place.types.size() - 1L)
            .map(FieldShape::parse)
            .toArray(FieldShape[]::new);
    ranking =
        Ranking.of(place.types.getLast())
            .orElseThrow(() -> new IllegalArgumentException("no index can have such a field"));
    fixedWidth = place.fixedWidth;
    ofDefault = ofValue(new byte[2 * Long.BYTES]);
  }

  int number() {
    return number;
  }

  /** The rank of a value as a filter encodes it. */
  Rank ofValue(byte[] value) {
    return ranking.read(new Input(value), false);
  }

  /**
   * No tuple with this value has an earlier place in a sorted index, and none with a lower one a
   * later.
   */
  static Key firstPlaceOf(Rank value) {
    return new Key(value.whole(), (long) value.nanos() << TIE_BITS);
  }

  /** A tuple's place in an index that is sorted by this field. */
  Key placeOf(Position position, Input tuple, boolean byArrival) {
    Key first = firstPlaceOf(in(tuple));
    long tie = byArrival ? position.row() : hash(0, position);
    long tieMask = ranking == Ranking.TIME ? (1L << TIE_BITS) - 1 : Long.MAX_VALUE;
    return new Key(first.high(), first.low() | (tie & tieMask));
  }

  static long hash(long seed, Position position) {
    Key key = position.key();
    return Ranking.mix(Ranking.mix(Ranking.mix(seed, key.high()), key.low()), position.row());
  }

  /** The input has one whole tuple, and does not move. */
  Rank in(Input tuple) {
    var in = new Input(tuple.array(), tuple.position(), tuple.remaining());
    for (int i = 0; i < before.length && in.hasRemaining(); i++) {
      before[i].skipField(in, fixedWidth);
    }
    return in.hasRemaining() ? ranking.read(in, fixedWidth) : ofDefault;
  }
}
