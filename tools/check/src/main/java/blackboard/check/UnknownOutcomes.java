package blackboard.check;

import static blackboard.check.Promise.ORDER;

import blackboard.check.History.Result;
import blackboard.check.History.Span;
import blackboard.check.History.Write;
import blackboard.wire.space.TraceEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Promise 6: a write that ended as unknown has applied by its end, or never does. The trace shows
 * which of them applied, and in what order with each partition's other changes. Equal tuples cannot
 * be told apart, so those are left out.
 */
final class UnknownOutcomes {
  private record Change(Span span, Record tuple) {}

  private final Ending ending;
  private final boolean clocksKeptTime;
  private final List<Write> unknown;
  private final Map<Value, Write> writes = new HashMap<>();
  private final Map<Value, History.Take> takes = new HashMap<>();
  private final Multiset<Value> written = new Multiset<>();
  private final Multiset<Value> tracedWrites = new Multiset<>();
  private final Multiset<Value> tracedRemovals = new Multiset<>();

  UnknownOutcomes(History history, Ending ending) {
    this.ending = ending;
    clocksKeptTime = history.clocksKeptTime;
    unknown = history.writes.stream().filter(it -> it.result() == Result.UNKNOWN).toList();
    for (Write write : history.writes) {
      writes.put(valueOf(write.tuple()), write);
      written.add(valueOf(write.tuple()));
    }
    history.takes.forEach(take -> takes.put(valueOf(take.tuple()), take));
    for (List<TraceEvent> events : trace()) {
      for (TraceEvent event : events) {
        if (event instanceof TraceEvent.Wrote it) tracedWrites.add(Value.of(it.tuple()));
        if (event instanceof TraceEvent.Removed it) tracedRemovals.add(Value.of(it.tuple()));
      }
    }
  }

  /** Whether a write ended as unknown and did apply, so that every later read must see it. */
  boolean applied(Write write) {
    return clocksKeptTime && write.result() == Result.UNKNOWN && isUnique(valueOf(write.tuple()));
  }

  void check(Verdict verdict) {
    var overtakers = new HashMap<Write, Change>();
    trace().forEach(events -> findOvertakers(events, overtakers));
    if (!clocksKeptTime || ending.trace().isEmpty()) {
      return;
    }
    for (Write write : unknown) {
      verdict.check(
          ORDER,
          !overtakers.containsKey(write),
          () ->
              "the write of %s %s ended as unknown, and applied after the later %s"
                  .formatted(write.tuple(), write.span(), overtakers.get(write)));
    }
  }

  private void findOvertakers(List<TraceEvent> events, Map<Write, Change> overtakers) {
    Change youngest = null;
    for (TraceEvent event : events) {
      Write write = writeOf(event);
      if (write != null && youngest != null && write.span().precedes(youngest.span)) {
        overtakers.put(write, youngest);
      }
      Change change = write == null ? takeOf(event) : new Change(write.span(), write.tuple());
      if (change != null && (youngest == null || change.span.began() > youngest.span.began())) {
        youngest = change;
      }
    }
  }

  private @Nullable Write writeOf(TraceEvent event) {
    return event instanceof TraceEvent.Wrote it && isUnique(Value.of(it.tuple()))
        ? writes.get(Value.of(it.tuple()))
        : null;
  }

  private @Nullable Change takeOf(TraceEvent event) {
    History.Take take =
        event instanceof TraceEvent.Removed it && tracedRemovals.count(Value.of(it.tuple())) == 1
            ? takes.get(Value.of(it.tuple()))
            : null;
    return take == null ? null : new Change(take.span(), take.tuple());
  }

  private boolean isUnique(Value value) {
    return written.count(value) == 1 && tracedWrites.count(value) == 1;
  }

  private List<List<TraceEvent>> trace() {
    return ending.trace().orElse(List.of());
  }

  private Value valueOf(Record tuple) {
    return Value.of(ending.schema(), tuple);
  }
}
