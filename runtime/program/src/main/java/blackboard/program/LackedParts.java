package blackboard.program;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells which records in a type's tuples have gained fields that a rolled-back program lacks.
 * Records are known by their simple names, since one may lie in several types.
 */
public final class LackedParts {
  /** An {@link Extension} that the program lacks, of a field that it knows. */
  private record Part(int field, int place, Set<String> records) {}

  private final String name;
  private final AddedFields added;
  private final List<Part> nested;

  /** The places of the fields that the tuple's own record lacks. */
  private final List<Integer> own;

  LackedParts(Layout.Type type, StoredFields known, AddedFields added) {
    this.added = added;
    name = type.name();
    StoredFields all = type.storedFields();
    nested =
        IntStream.range(0, known.declaredCount())
            .boxed()
            .flatMap(field ->
                ExtendedField.of(all, field).extensions().stream()
                    .filter(it -> it.place() >= known.count())
                    .map(it -> new Part(field, it.place(), it.shapes().grownRecords())))
            .toList();
    own =
        IntStream.range(known.count(), all.count())
            .filter(it -> !all.isExtension(it))
            .boxed()
            .toList();
  }

  /** The records of which the program lacks a field. */
  public Set<String> records() {
    var records = new HashSet<String>();
    if (!own.isEmpty()) records.add(name);
    nested.forEach(part -> records.addAll(part.records));
    return records;
  }

  /** Whether the records inside one field of a stored tuple have data that the program lacks. */
  public boolean hasDataIn(int field, byte[] stored) {
    return nested.stream().anyMatch(it -> it.field == field && added.hasDataAt(it.place, stored));
  }

  /** The data that {@link #hasDataIn} looks for, or nothing if all of it is defaults. */
  public List<ByteBuffer> dataIn(int field, byte[] stored) {
    if (!hasDataIn(field, stored)) return List.of();
    byte[] whole = added.filled(stored, null);
    return nested.stream()
        .filter(it -> it.field == field)
        .map(it -> ByteBuffer.wrap(added.field(it.place, whole)))
        .toList();
  }

  /** What the program lacks of a tuple's own record. Defaults at the end count as nothing. */
  public ByteBuffer ownData(byte[] stored) {
    byte[] whole = added.filled(stored, null);
    byte[] data =
        own.stream().map(it -> added.field(it, whole)).reduce(new byte[0], AddedFields::join);
    int end = data.length;
    while (end > 0 && data[end - 1] == 0) end--;
    return ByteBuffer.wrap(data, 0, end);
  }

  /** The records of a stored tuple that may have data which the program lacks. */
  public Set<String> recordsWithData(byte[] stored) {
    var records = new HashSet<>(nestedRecordsWithData(stored));
    if (hasOwnData(stored)) records.add(name);
    return records;
  }

  /** The same without the tuple's own record. */
  public Set<String> nestedRecordsWithData(byte[] stored) {
    var records = new HashSet<String>();
    for (Part part : nested) {
      if (added.hasDataAt(part.place, stored)) records.addAll(part.records);
    }
    return records;
  }

  /** Whether a stored tuple's own record has data that the program lacks. */
  public boolean hasOwnData(byte[] stored) {
    return own.stream().anyMatch(place -> added.hasDataAt(place, stored));
  }
}
