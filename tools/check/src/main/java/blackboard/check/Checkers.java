package blackboard.check;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.FRESH;
import static blackboard.check.Promise.MAJORITY;
import static blackboard.check.Promise.ONCE;
import static blackboard.check.Promise.ORDER;
import static blackboard.check.Promise.SERIAL;

import blackboard.check.History.Item;
import blackboard.check.History.Lineage;
import blackboard.check.History.Read;
import blackboard.check.History.Result;
import blackboard.check.History.Span;
import blackboard.check.History.Write;
import blackboard.program.Schema;
import blackboard.wire.space.TraceEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** One checker for each promise. They judge simulated and real runs alike. */
public final class Checkers {
  private final History history;
  private final Lineage lineage;
  private final Ending ending;
  private final Verdict verdict;
  private final Multiset<Value> tracedWrites = new Multiset<>();
  private final Multiset<Value> tracedRemovals = new Multiset<>();
  private final List<Record> taken;
  private final Overwrites overwrites;
  private final UnknownOutcomes unknownOutcomes;

  private Checkers(History history, Lineage lineage, Ending ending, Verdict verdict) {
    this.history = history;
    this.lineage = lineage;
    this.ending = ending;
    this.verdict = verdict;
    ending.trace().orElse(List.of()).forEach(this::tally);
    overwrites = new Overwrites(history, ending, verdict);
    unknownOutcomes = new UnknownOutcomes(history, ending);
    taken = history.takes.stream().map(History.Take::tuple).toList();
  }

  /** Retrying a failed merge is traced as a removal and a write, which no client made. */
  private void tally(List<TraceEvent> events) {
    for (int i = 0; i < events.size(); i++) {
      if (events.get(i) instanceof TraceEvent.Wrote wrote) {
        tracedWrites.add(Value.of(wrote.tuple()));
      } else if (events.get(i) instanceof TraceEvent.Returned returned) {
        Value value = Value.of(returned.tuple());
        verdict.check(
            ONCE,
            tracedRemovals.remove(value),
            () -> value.decode(ending.schema()) + " went back more often than it was taken");
      } else if (events.get(i) instanceof TraceEvent.Removed removed) {
        Value value = Value.of(removed.tuple());
        if (value.typeIn(ending.schema()).merge() != null
            && i + 1 < events.size()
            && events.get(i + 1) instanceof TraceEvent.Wrote again
            && Value.of(again.tuple()).equals(value)) {
          i++;
        } else {
          tracedRemovals.add(value);
        }
      }
    }
  }

  /** Adds the findings of all the checkers to a verdict. */
  public static void check(History history, Lineage lineage, Ending ending, Verdict verdict) {
    Checkers checkers = new Checkers(history, lineage, ending, verdict);
    checkers.nothingIsLost();
    checkers.nothingIsDoubled();
    checkers.readsAreFresh();
    checkers.finishesAreTrue();
    SerialReplay.check(ending, history.watches, checkers.overwrites::wasRemovedWhileAway, verdict);
    LateReturns.check(history, ending, verdict);
    checkers.noWriteLacksAMajority();
    checkers.unknownWritesKeepOrder();
  }

  /** Adds what the clients' history shows by itself, for a trial that cannot reach its end. */
  static void checkUnfinished(
      History history, Lineage lineage, List<Schema> revisions, Verdict verdict) {
    var nothing = new Ending(revisions, List.of(), List.of(), Optional.empty(), false);
    Checkers checkers = new Checkers(history, lineage, nothing, verdict);
    checkers.nothingIsDoubled();
    checkers.readsAreFresh();
    checkers.finishesAreTrue();
    checkers.noWriteLacksAMajority();
  }

  /**
   * Checks that a snapshot taken in mid-run is a state of the serial order. Bags that merge are
   * left out, since a snapshot has their late arrivals and its trace does not.
   */
  public static void checkSnapshot(Ending snapshot, Verdict verdict) {
    SerialReplay.checkSnapshot(snapshot, verdict);
  }

  /** Checks that nothing can fire among the tuples of a space that has been reported finished. */
  public static void checkNothingIsEnabled(Schema schema, List<Record> tuples, Verdict verdict) {
    SerialReplay.check(
        new Ending(List.of(schema), tuples, List.of(), Optional.empty(), false), verdict);
  }

  /** Promise 1. The serial replay adds that each task's outputs are all there. */
  private void nothingIsLost() {
    List<Record> accounted = new ArrayList<>(ending.tuples());
    accounted.addAll(taken);
    Map<Object, Item> items = items(accounted);
    for (Record tuple : written(Result.SAVED)) {
      lineage
          .itemOf(tuple)
          .ifPresent(item ->
              verdict.check(ATOMIC, covers(items, item), () -> tuple + " was saved, but is gone"));
    }
    if (ending.trace().isEmpty()) {
      return;
    }
    atMost(ATOMIC, values(written(Result.SAVED)), tracedWrites, "was saved, but never committed");
    // Only a taker that vanished may leave a tuple in doubt for good.
    List<Record> gone = new ArrayList<>(taken);
    Multiset<Value> unconfirmed = values(history.unconfirmed);
    for (Record listed : ending.inDoubt()) {
      verdict.check(
          ATOMIC,
          unconfirmed.remove(Value.of(ending.schema(), listed)),
          () -> listed + " is in doubt, though no taker vanished with it");
      gone.add(listed);
    }
    atMost(ATOMIC, values(gone), tracedRemovals, "was taken or is in doubt, but never left");
    // A row that may have expired must not use up the removal by key that accounts for another.
    List<Value> unexplained =
        tracedRemovals.without(values(gone).toList()).stream()
            .filter(it -> !mayExpire(it))
            .toList();
    Multiset<Value> lost = Multiset.of(overwrites.notRemovedByKey(unexplained));
    for (Value value : tracedRemovals.distinct()) {
      verdict.check(
          ATOMIC,
          lost.count(value) == 0,
          () ->
              value.decode(ending.schema())
                  + " was taken, but reached no client and is not in doubt");
    }
  }

  private boolean mayExpire(Value row) {
    byte[] bytes = row.typeIn(ending.schema()).codec().encode(row.decode(ending.schema()));
    return ending.revisions().stream()
        .flatMap(it -> it.rowExpiries().stream())
        .anyMatch(it -> it.table().id() == row.type() && !it.lacksTime(bytes));
  }

  /** Promise 2. The serial replay adds that each task's inputs were there to consume. */
  private void nothingIsDoubled() {
    List<Record> accounted = new ArrayList<>(ending.tuples());
    accounted.addAll(taken);
    eachItemOnce(accounted, "among the tuples taken and left");
    history.reads.forEach(read -> eachItemOnce(read.seen(), "in one read"));
    if (ending.trace().isEmpty()) {
      return;
    }
    List<Record> possible = new ArrayList<>(written(Result.SAVED));
    possible.addAll(written(Result.UNKNOWN));
    atMost(ONCE, tracedWrites, values(possible), "was applied more often than it was written");
    atMost(ONCE, values(taken), tracedRemovals, "was handed out more often than it was removed");
  }

  /** Promise 3, and that no read sees less than one that ended before it began. */
  private void readsAreFresh() {
    overwrites.check();
    List<Known> known = new ArrayList<>();
    saved().forEach(write -> known.add(new Known(write.span().ended(), write.tuple())));
    for (Read read : history.reads) {
      read.seen().forEach(tuple -> known.add(new Known(read.span().ended(), tuple)));
    }
    readsShow(FRESH, known);
  }

  /** Promise 6. To the calls that begin later, a write that did apply is as good as saved. */
  private void unknownWritesKeepOrder() {
    unknownOutcomes.check(verdict);
    readsShow(
        ORDER,
        history.writes.stream()
            .filter(unknownOutcomes::applied)
            .map(write -> new Known(write.span().ended(), write.tuple()))
            .toList());
  }

  /** A tuple that every read which begins after some time must show, or else its successor. */
  private record Known(long since, Record tuple) {}

  private void readsShow(Promise promise, List<Known> tuples) {
    List<Known> known = tuples.stream().sorted(Comparator.comparingLong(Known::since)).toList();
    Map<Object, Long> takenFrom = new HashMap<>();
    history.takes.forEach(take -> noteEarliest(takenFrom, take.tuple(), take.span()));
    Map<Object, Long> hiddenFrom = new HashMap<>(takenFrom);
    history.leases.forEach(lease -> noteEarliest(hiddenFrom, lease.tuple(), lease.span()));

    record Look(Read read, Map<Object, Long> excusedFrom) {}
    List<Look> looks = new ArrayList<>();
    history.reads.forEach(read -> looks.add(new Look(read, takenFrom)));
    history.misses.forEach(
        miss -> looks.add(new Look(new Read(miss.span(), miss.scope(), List.of()), hiddenFrom)));
    looks.sort(Comparator.comparingLong(look -> look.read.span().began()));

    Map<Object, Floor> floors = new LinkedHashMap<>();
    int next = 0;
    for (Look look : looks) {
      for (; next < known.size() && known.get(next).since < look.read.span().began(); next++) {
        Record tuple = known.get(next).tuple;
        lineage
            .itemOf(tuple)
            .ifPresent(
                item -> floors.merge(item.identity(), new Floor(item, tuple), Floor::higher));
      }
      checkAgainst(promise, floors, look.read, look.excusedFrom);
    }
  }

  /** The furthest that an item is known to have got, and the tuple that showed it. */
  private record Floor(Item item, Record tuple) {
    Floor higher(Floor other) {
      return other.item.progress() > item.progress() ? other : this;
    }
  }

  private void checkAgainst(
      Promise promise, Map<Object, Floor> floors, Read read, Map<Object, Long> excusedFrom) {
    Map<Object, Item> seen = items(read.seen());
    Predicate<Floor> excused =
        floor ->
            excusedFrom.getOrDefault(floor.item.identity(), Long.MAX_VALUE) <= read.span().ended();
    for (Floor floor : floors.values()) {
      if (read.scope().test(floor.tuple) && !excused.test(floor)) {
        verdict.check(
            promise,
            covers(seen, floor.item),
            () ->
                "%s was known before the read %s, which saw %s"
                    .formatted(floor.tuple, read.span(), seen.get(floor.item.identity())));
      }
    }
  }

  /** Promise 4, beside the serial replay. */
  private void finishesAreTrue() {
    List<Write> saved = saved();
    for (History.Finish finish : history.finishes) {
      Map<Object, Item> seen = items(finish.seen());
      for (Write write : saved) {
        if (write.span().precedes(finish.span())) {
          lineage
              .itemOf(write.tuple())
              .map(item -> seen.get(item.identity()))
              .ifPresent(item ->
                  verdict.check(
                      SERIAL,
                      item.atRest(),
                      () -> "the await " + finish.span() + " ended with work left: " + item));
        }
      }
    }
  }

  /** Promise 5. */
  private void noWriteLacksAMajority() {
    for (Span outage : history.outages) {
      for (Write write : history.writes) {
        Span span = write.span();
        if (span.began() > outage.began() && span.began() < outage.ended()) {
          verdict.check(
              MAJORITY,
              write.result() != Result.SAVED || span.ended() >= outage.ended(),
              () -> "%s was saved %s, within the outage %s".formatted(write.tuple(), span, outage));
        }
      }
    }
  }

  private void atMost(Promise promise, Multiset<Value> some, Multiset<Value> limit, String fault) {
    for (Value value : some.distinct()) {
      verdict.check(
          promise,
          some.count(value) <= limit.count(value),
          () -> value.decode(ending.schema()) + " " + fault);
    }
  }

  private void eachItemOnce(List<Record> tuples, String where) {
    Map<Object, Record> first = new HashMap<>();
    for (Record tuple : tuples) {
      lineage
          .itemOf(tuple)
          .ifPresent(item -> {
            Record twin = first.put(item.identity(), tuple);
            verdict.check(ONCE, twin == null, () -> "both " + twin + " and " + tuple + " " + where);
          });
    }
  }

  private void noteEarliest(Map<Object, Long> earliest, Record tuple, Span span) {
    lineage
        .itemOf(tuple)
        .ifPresent(item -> earliest.merge(item.identity(), span.began(), Math::min));
  }

  private Map<Object, Item> items(List<Record> tuples) {
    Map<Object, Item> items = new HashMap<>();
    tuples.forEach(
        tuple -> lineage.itemOf(tuple).ifPresent(item -> items.put(item.identity(), item)));
    return items;
  }

  private static boolean covers(Map<Object, Item> items, Item least) {
    Item found = items.get(least.identity());
    return found != null && found.progress() >= least.progress();
  }

  private List<Write> saved() {
    return history.writes.stream().filter(write -> write.result() == Result.SAVED).toList();
  }

  private List<Record> written(Result result) {
    return history.writes.stream().filter(w -> w.result() == result).map(Write::tuple).toList();
  }

  private Multiset<Value> values(List<Record> tuples) {
    return Multiset.of(ending.values(tuples));
  }
}
