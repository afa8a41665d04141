package blackboard.check;

import blackboard.program.Schema;
import blackboard.wire.space.TraceEvent;
import java.util.List;
import java.util.Optional;

/**
 * A space once its clients have stopped and it has been reported finished.
 *
 * @param revisions every program that it ran, oldest first; rules that differ have different names
 * @param tuples all that it holds, parked ones included
 * @param trace each partition's committed steps, if the space keeps them
 * @param timersElapsed whether every rule's {@code after} has passed for every tuple
 * @param inDoubt the tuples that it lists so, but for those whose takers have given them back
 */
public record Ending(
    List<Schema> revisions,
    List<Record> tuples,
    List<Record> parked,
    Optional<List<List<TraceEvent>>> trace,
    boolean timersElapsed,
    List<Record> inDoubt) {

  public Ending(
      List<Schema> revisions,
      List<Record> tuples,
      List<Record> parked,
      Optional<List<List<TraceEvent>>> trace,
      boolean timersElapsed) {
    this(revisions, tuples, parked, trace, timersElapsed, List.of());
  }

  Schema schema() {
    return revisions.getLast();
  }

  List<Value> values(List<Record> records) {
    return records.stream().map(tuple -> Value.of(schema(), tuple)).toList();
  }

  /** The traced steps of one kind, from every partition. */
  <E extends TraceEvent> List<E> events(Class<E> kind) {
    return trace.orElse(List.of()).stream()
        .flatMap(List::stream)
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }
}
