package blackboard.check;

import static blackboard.check.Promise.ATOMIC;

import blackboard.check.History.Span;
import blackboard.wire.space.Timings;
import blackboard.wire.space.TraceEvent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A tuple may go back after its handover has run out only if its taker was cut off or vanished. The
 * other checkers excuse what follows from such a return, so this one does not take the trace's
 * word.
 */
final class LateReturns {
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(Timings.HANDOVER_MILLIS);

  private LateReturns() {}

  static void check(History history, Ending ending, Verdict verdict) {
    List<History.GivenUp> takes =
        history.givenUp.stream().filter(it -> wasCutOff(it.span(), history.cutOffs)).toList();
    Map<Integer, Record> excused = new HashMap<>();
    Multiset<Value> unconfirmed = Multiset.of(ending.values(history.unconfirmed));
    for (List<TraceEvent> events : ending.trace().orElse(List.of())) {
      for (TraceEvent event : events) {
        if (event instanceof TraceEvent.Returned returned) {
          Value value = Value.of(returned.tuple());
          verdict.check(
              ATOMIC,
              !returned.isLate()
                  || unconfirmed.remove(value)
                  || excuse(
                      (Record) value.decode(ending.schema()), takes, excused, new HashSet<>()),
              () ->
                  value.decode(ending.schema())
                      + " went back late, but no taker of it was cut off");
        }
      }
    }
  }

  /** Finds a take for the tuple, if need be by finding another for one that is already excused. */
  private static boolean excuse(
      Record tuple, List<History.GivenUp> takes, Map<Integer, Record> excused, Set<Integer> tried) {
    for (int take = 0; take < takes.size(); take++) {
      Record rival = excused.get(take);
      if (takes.get(take).scope().test(tuple)
          && tried.add(take)
          && (rival == null || excuse(rival, takes, excused, tried))) {
        excused.put(take, tuple);
        return true;
      }
    }
    return false;
  }

  /** A failover starts a handover afresh, and finding the leader again takes some of its time. */
  private static boolean wasCutOff(Span take, List<Span> cutOffs) {
    long end = take.ended() + 2 * HANDOVER_NANOS;
    long nanos = 0;
    // Cuts that overlap count once.
    long counted = take.began();
    for (Span cutOff : cutOffs.stream().sorted(Comparator.comparingLong(Span::began)).toList()) {
      long until = Math.min(end, cutOff.ended());
      nanos += Math.max(0, until - Math.max(counted, cutOff.began()));
      counted = Math.max(counted, until);
    }
    return nanos >= HANDOVER_NANOS / 3;
  }
}
