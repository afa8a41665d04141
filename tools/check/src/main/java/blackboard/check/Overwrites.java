package blackboard.check;

import static blackboard.check.Promise.FRESH;

import blackboard.check.History.Result;
import blackboard.check.History.Span;
import blackboard.check.History.Write;
import blackboard.program.TupleType;
import blackboard.wire.space.Key;
import blackboard.wire.space.TraceEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Promise 3 for tables and merged bags, where a write changes the tuple in its row: no read or take
 * may get what was there before a change that had been acknowledged. Equal tuples cannot be told
 * apart, so those are left out.
 */
final class Overwrites {
  private record Row(int type, Key key, long row) {}

  private record Step(int partition, int index) {}

  private static final Step AMBIGUOUS = new Step(-1, -1);

  private final History history;
  private final Ending ending;
  private final Verdict verdict;
  private final Map<Row, List<Write>> saved = new HashMap<>();
  private final Map<Row, List<Span>> changes = new HashMap<>();
  private final Multiset<Value> written = new Multiset<>();
  private final Map<Value, Span> savedDuring = new HashMap<>();
  private final Map<Value, Step> wrote = new HashMap<>();
  private final Map<Value, Step> removed = new HashMap<>();

  Overwrites(History history, Ending ending, Verdict verdict) {
    this.history = history;
    this.ending = ending;
    this.verdict = verdict;
    for (Write write : history.writes) {
      rowOf(write.tuple()).ifPresent(row -> note(write, row));
    }
    for (Write removal : history.removals) {
      if (removal.result() == Result.SAVED) {
        noteChange(rowOf(removal.tuple()).orElseThrow(), removal.span());
      }
    }
    List<List<TraceEvent>> trace = ending.trace().orElse(List.of());
    for (int partition = 0; partition < trace.size(); partition++) {
      for (int i = 0; i < trace.get(partition).size(); i++) {
        note(trace.get(partition).get(i), new Step(partition, i));
      }
    }
  }

  void check() {
    history.reads.forEach(read -> read.seen().forEach(it -> checkNotReplaced(read.span(), it)));
    for (History.Take take : history.takes) {
      checkNotReplaced(take.span(), take.tuple());
      checkOrder(take);
    }
  }

  /** Those of some removed tuples that are left once each removal by key has accounted for one. */
  List<Value> notRemovedByKey(List<Value> tuples) {
    Multiset<Row> removals = new Multiset<>();
    history.removals.stream()
        .filter(it -> it.result() != Result.REFUSED)
        .forEach(it -> removals.add(rowOf(it.tuple()).orElseThrow()));
    List<Value> left = new ArrayList<>();
    for (Value tuple : tuples) {
      if (!rowOf((Record) tuple.decode(ending.schema())).map(removals::remove).orElse(false)) {
        left.add(tuple);
      }
    }
    return left;
  }

  /** Whether a client removed a tuple's row after a take of it began that was given up. */
  boolean wasRemovedWhileAway(Value value) {
    Record tuple = (Record) value.decode(ending.schema());
    Optional<Row> row = rowOf(tuple);
    return history.removals.stream()
        .filter(it -> it.result() != Result.REFUSED && rowOf(it.tuple()).equals(row))
        .anyMatch(removal ->
            history.givenUp.stream()
                .anyMatch(
                    take -> take.scope().test(tuple) && !removal.span().precedes(take.span())));
  }

  private void note(Write write, Row row) {
    written.add(valueOf(write.tuple()));
    if (write.result() == Result.SAVED) {
      saved.computeIfAbsent(row, _ -> new ArrayList<>()).add(write);
      savedDuring.put(valueOf(write.tuple()), write.span());
      noteChange(row, write.span());
    }
  }

  private void noteChange(Row row, Span span) {
    changes.computeIfAbsent(row, _ -> new ArrayList<>()).add(span);
  }

  private void note(TraceEvent event, Step step) {
    switch (event) {
      case TraceEvent.Wrote it -> wrote.merge(Value.of(it.tuple()), step, (_, _) -> AMBIGUOUS);
      case TraceEvent.Removed it -> removed.merge(Value.of(it.tuple()), step, (_, _) -> AMBIGUOUS);
      case TraceEvent.Returned it -> removed.put(Value.of(it.tuple()), AMBIGUOUS);
      case TraceEvent.Merged _, TraceEvent.Fired _, TraceEvent.Waited _, TraceEvent.InRun _ -> {}
    }
  }

  /** By the clients' history alone, for a table's row that a client wrote. */
  private void checkNotReplaced(Span look, Record tuple) {
    if (typeOf(tuple).isBag()) {
      return;
    }
    Value value = valueOf(tuple);
    Span origin = savedDuring.get(value);
    if (origin != null && written.count(value) == 1) {
      verdict.check(
          FRESH,
          changesAfter(origin, tuple).noneMatch(change -> change.precedes(look)),
          () -> "the call " + look + " got " + tuple + ", which had been replaced or removed");
    }
  }

  private Stream<Span> changesAfter(Span origin, Record tuple) {
    Row row = rowOf(tuple).orElseThrow();
    return changes.getOrDefault(row, List.of()).stream().filter(origin::precedes);
  }

  /** By the trace, which also knows the tuples that rules and merges made. */
  private void checkOrder(History.Take take) {
    Step taken = removed.getOrDefault(valueOf(take.tuple()), AMBIGUOUS);
    for (Write write : rowOf(take.tuple()).map(saved::get).orElse(List.of())) {
      Step applied = wrote.getOrDefault(valueOf(write.tuple()), AMBIGUOUS);
      if (write.span().precedes(take.span())
          && applied.partition == taken.partition
          && !taken.equals(AMBIGUOUS)) {
        verdict.check(
            FRESH,
            applied.index < taken.index,
            () ->
                "the take %s got %s, from before %s, which had been saved"
                    .formatted(take.span(), take.tuple(), write.tuple()));
      }
    }
  }

  private Optional<Row> rowOf(Record tuple) {
    TupleType type = typeOf(tuple);
    return type.isBag() && type.merge() == null
        ? Optional.empty()
        : Optional.of(new Row(type.id(), type.keyOf(tuple), type.rowOf(tuple)));
  }

  private TupleType typeOf(Record tuple) {
    return Objects.requireNonNull(ending.schema().type(tuple.getClass()));
  }

  private Value valueOf(Record tuple) {
    return Value.of(ending.schema(), tuple);
  }
}
