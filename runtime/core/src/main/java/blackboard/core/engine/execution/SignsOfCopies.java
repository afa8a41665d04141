package blackboard.core.engine.execution;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import blackboard.core.engine.execution.SeenTuples.Place;
import blackboard.core.engine.execution.SeenTuples.Tuple;
import blackboard.core.engine.execution.Successions.Successor;
import blackboard.program.LackedParts;
import blackboard.program.RecordParts;
import blackboard.program.RecordParts.Part;
import blackboard.program.TupleType;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Whether a task's values suggest that it has copied or swapped records. It can err both ways, and
 * so serves only a space that has no {@linkplain blackboard.program.Mixing.Answer answer} stored.
 */
final class SignsOfCopies {
  /** A record as far as the program knows it. */
  private record Looks(Class<?> record, ByteBuffer content) {
    static Looks of(Record record) {
      return new Looks(record.getClass(), new Part(record.getClass(), record).content());
    }
  }

  private record FieldValue(int field, ByteBuffer content) {
    static Set<FieldValue> allOf(TupleType type, byte[] tuple) {
      List<Part> fields = fieldsOf(type, tuple);
      return IntStream.range(0, fields.size())
          .mapToObj(i -> new FieldValue(i, fields.get(i).content()))
          .collect(toCollection(HashSet::new));
    }
  }

  private final SeenTuples seen;
  private final List<Successor> successors;
  private final Set<String> withData;

  /** The records in the fields that look unchanged. */
  private final Set<Looks> kept = new HashSet<>();

  private SignsOfCopies(SeenTuples seen, List<Successor> successors, Set<String> withData) {
    this.seen = seen;
    this.successors = successors;
    this.withData = withData;
    successors.forEach(this::noteKept);
  }

  /** Takes the names of the records that were seen or replaced with unknown data. */
  static boolean showIn(SeenTuples seen, List<Successor> successors, Set<String> withData) {
    var signs = new SignsOfCopies(seen, successors, withData);
    return successors.stream()
            .filter(it -> !it.type().isBag())
            .collect(groupingBy(Successor::type))
            .values()
            .stream()
            .anyMatch(signs::takesValueOfAnother)
        || (!signs.kept.isEmpty() && (signs.sawLookAlike() || signs.lookAlikesDisagree()));
  }

  private static List<Part> fieldsOf(TupleType type, byte[] tuple) {
    return RecordParts.fieldsOf(type.codec().decode(tuple));
  }

  private void noteKept(Successor successor) {
    List<Part> before = fieldsOf(successor.type(), successor.predecessor());
    List<Part> after = fieldsOf(successor.type(), successor.parcel().bytes());
    for (int i = 0; i < after.size(); i++) {
      if (successor.type().holdsRecord(i) && after.get(i).isLike(before.get(i))) {
        RecordParts.recordsIn(after.get(i).value(), withData).forEach(it -> kept.add(Looks.of(it)));
      }
    }
  }

  /** Whether one of a table's rows gets a value that another has, whose unknown data differs. */
  private boolean takesValueOfAnother(List<Successor> rows) {
    TupleType table = rows.getFirst().type();
    LackedParts lacked = table.lackedParts();
    if (lacked == null) return false;
    Map<FieldValue, Set<ByteBuffer>> dataOfGainers = new HashMap<>();
    for (Successor row : rows) {
      Set<FieldValue> gained = FieldValue.allOf(table, row.parcel().bytes());
      gained.removeAll(FieldValue.allOf(table, row.predecessor()));
      ByteBuffer data = lacked.ownData(row.predecessor());
      gained.forEach(it -> dataOfGainers.computeIfAbsent(it, _ -> new HashSet<>()).add(data));
    }
    return seen.all()
        .filter(it -> it.type() == table)
        .anyMatch(other ->
            FieldValue.allOf(table, other.bytes()).stream()
                .flatMap(it -> dataOfGainers.getOrDefault(it, Set.of()).stream())
                .anyMatch(data -> !data.equals(lacked.ownData(other.bytes()))));
  }

  /** A field may look unchanged, yet have got a record that differs only in its unknown data. */
  private boolean sawLookAlike() {
    Set<Place> succeeded = successors.stream().map(Successor::place).collect(toSet());
    return seen.all()
        .filter(it -> it.hasUnknownData() && !succeeded.contains(it.place()))
        .flatMap(it -> {
          LackedParts lacked = Objects.requireNonNull(it.type().lackedParts());
          return it.recordsNamed(lacked.recordsWithData(it.bytes())).stream();
        })
        .anyMatch(record -> kept.contains(Looks.of(record)));
  }

  /** Or that record came from another successor, or from a field without unknown data. */
  private boolean lookAlikesDisagree() {
    Map<Looks, List<Object>> origins = new HashMap<>();
    // A task can replace a row without a look at it.
    Stream<Tuple> replaced = successors.stream().map(it -> new Tuple(it.place(), it.predecessor()));
    return Stream.concat(seen.all(), replaced).anyMatch(tuple -> disagrees(tuple, origins));
  }

  private boolean disagrees(Tuple tuple, Map<Looks, List<Object>> origins) {
    LackedParts lacked = tuple.type().lackedParts();
    List<Part> fields = fieldsOf(tuple.type(), tuple.bytes());
    for (int i = 0; i < fields.size(); i++) {
      if (!tuple.type().holdsRecord(i)) continue;
      List<ByteBuffer> data = lacked == null ? List.of() : lacked.dataIn(i, tuple.bytes());
      List<Looks> records =
          RecordParts.recordsIn(fields.get(i).value(), withData).stream().map(Looks::of).toList();
      // Data is stored for a whole field, so it compares only between the same records.
      List<Object> origin = data.isEmpty() ? List.of() : List.of(records, data);
      for (Looks looks : records) {
        if (kept.contains(looks) && !origins.computeIfAbsent(looks, _ -> origin).equals(origin)) {
          return true;
        }
      }
    }
    return false;
  }
}
