package blackboard.check;

import static blackboard.check.Promise.ATOMIC;

import blackboard.check.History.Span;
import blackboard.wire.space.Timings;
import blackboard.wire.space.TraceEvent;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A tuple may go back after its handover has run out only if its taker was cut off. The other
 * checkers excuse what follows from such a return, so this one does not take the trace's word.
 */
final class LateReturns {
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(Timings.HANDOVER_MILLIS);

  private LateReturns() {}

  static void check(History history, Ending ending, Verdict verdict) {
    var excuses = new Multiset<String>();
    for (History.GivenUp take : history.givenUp) {
      if (wasCutOff(take.span(), history.cutOffs)) {
        excuses.add(take.type());
      }
    }
    for (List<TraceEvent> events : ending.trace().orElse(List.of())) {
      for (TraceEvent event : events) {
        if (event instanceof TraceEvent.Returned returned) {
          Value value = Value.of(returned.tuple());
          verdict.check(
              ATOMIC,
              !returned.isLate() || excuses.remove(value.typeIn(ending.schema()).name()),
              () -> value.decode(ending.schema()) + " went back late, but no taker was cut off");
        }
      }
    }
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
