package blackboard.client.idempotency;

import blackboard.client.typing.CallContent;
import blackboard.client.typing.Types;
import blackboard.client.typing.WriteBatch;
import blackboard.program.AddedFields;
import blackboard.program.TupleType;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How many fields each row of a write gives. A row that leaves an added field off keeps the stored
 * value, and one that gives its default overwrites it. A session cannot tell the two apart, since
 * it ignores trailing zeros so that a repeat is known across a deploy that adds a field.
 */
final class GivenFields {
  /** The mark of a write without such rows. Releases up to 0.4.0 left it for every write. */
  static final int NO_MARK = 0;

  /** How a write compares with the first use of its key, whose session it has. */
  enum Verdict {
    SAME,
    OTHER,
    /** The write gives a default that the first use may have left off. */
    UNSURE
  }

  /** The count of a tuple for which it makes no difference. */
  private static final int NO_MATTER = -1;

  private final Types types;

  /** These and their counts are in the caller's order. */
  private final List<Tuple> tuples;

  private final int[] counts;

  GivenFields(WriteBatch batch) {
    types = batch.types;
    tuples =
        batch.anyTuple(it -> addedFields(batch.types, it) != null) ? batch.tuples() : List.of();
    counts = tuples.stream().mapToInt(it -> count(batch.types, it)).toArray();
  }

  private static int count(Types types, Tuple tuple) {
    AddedFields added = addedFields(types, tuple);
    return added == null ? NO_MATTER : added.fieldCount(tuple.bytes());
  }

  /** Only a tuple that meets a stored one can leave a field as it was. */
  private static @Nullable AddedFields addedFields(Types types, Tuple tuple) {
    AddedFields added = types.schema.addedFields(tuple.type());
    TupleType type = added == null ? null : types.schema.type(tuple.type());
    return type == null || (type.isBag() && type.merge() == null) ? null : added;
  }

  /** Whether the write has no row for which it matters. */
  boolean isEmpty() {
    return tuples.isEmpty();
  }

  /** A hash of the counts, with the rows in the order of some placement of the same write. */
  int mark(WriteBatch placed) {
    return mark(placed, i -> counts[i]);
  }

  private int mark(WriteBatch placed, IntUnaryOperator count) {
    if (tuples.isEmpty()) return NO_MARK;
    var hash = new CallContent("fields");
    int[] order = placed.indexesByPiece();
    for (int at = 0; at < order.length; at++) {
      int index = order[at];
      if (counts[index] != NO_MATTER && count.applyAsInt(index) > required(index)) {
        hash.add(at).add(count.applyAsInt(index));
      }
    }
    return (int) hash.finish().low() | 1;
  }

  /**
   * Compares only the fields that both this write's program and the first one's know.
   *
   * @param placed this write as the first use placed it
   * @param known the number of fields that each type had at the first use
   */
  Verdict compare(int firstMark, WriteBatch placed, IntUnaryOperator known) {
    IntUnaryOperator knownThen = i -> known.applyAsInt(tuples.get(i).type());
    IntUnaryOperator shared = i -> Math.min(counts[i], knownThen.applyAsInt(i));
    if (firstMark == NO_MARK) {
      // Leaving a field off changes nothing that the same write with its default has not changed.
      return rowsWithDefault(shared).isEmpty() ? Verdict.SAME : Verdict.UNSURE;
    }
    IntUnaryOperator whole =
        i -> counts[i] >= knownNow(i) ? knownThen.applyAsInt(i) : shared.applyAsInt(i);
    return firstMark == mark(placed)
            || firstMark == mark(placed, shared)
            || firstMark == mark(placed, whole)
        ? Verdict.SAME
        : Verdict.OTHER;
  }

  /** The rows that end in an added field that has its default. */
  List<Tuple> rowsWithDefault() {
    return rowsWithDefault(i -> counts[i]);
  }

  private List<Tuple> rowsWithDefault(IntUnaryOperator count) {
    return IntStream.range(0, counts.length)
        .filter(i -> {
          AddedFields added = addedFields(types, tuples.get(i));
          return added != null
              && count.applyAsInt(i) > required(i)
              && !added.hasDataAfter(count.applyAsInt(i) - 1, tuples.get(i).bytes());
        })
        .mapToObj(tuples::get)
        .toList();
  }

  private int required(int index) {
    return types.schema.layout().types().get(tuples.get(index).type()).required();
  }

  private int knownNow(int index) {
    return types.bind(tuples.get(index).type()).stored().count();
  }
}
