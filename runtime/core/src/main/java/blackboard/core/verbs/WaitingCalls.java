package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The calls that wait for reserved keys or for the end of a run, and how long each may. */
final class WaitingCalls {
  private record Hold(Call call, long endMillis) {}

  private final Context context;
  private final long mostBytesForKeys;
  private final Set<Call> forKeys = new LinkedHashSet<>();
  private final SequencedSet<Call> forRun = new LinkedHashSet<>();

  /** The calls that have joined one of those two queues, whether or not they are still in it. */
  private final PriorityQueue<Hold> holds =
      new PriorityQueue<>(Comparator.comparingLong(Hold::endMillis));

  private long bytesForKeys;

  WaitingCalls(Context context, long mostBytesForKeys) {
    this.context = context;
    this.mostBytesForKeys = mostBytesForKeys;
  }

  /** These calls may wait for a lost partition, so they must not bar the rest. */
  long bytesForKeys() {
    return bytesForKeys;
  }

  boolean hasRoomForKeys() {
    return bytesForKeys <= mostBytesForKeys;
  }

  boolean addForKeys(Call call) {
    bytesForKeys += call.sizeBytes;
    return forKeys.add(call);
  }

  boolean removeForKeys(Call call) {
    boolean queued = forKeys.remove(call);
    bytesForKeys -= queued ? call.sizeBytes : 0;
    call.leaveQueue = () -> {};
    call.getsAhead = () -> false;
    return queued;
  }

  List<Call> takeAllForKeys() {
    List<Call> calls = List.copyOf(forKeys);
    calls.forEach(this::removeForKeys);
    return calls;
  }

  void addForRun(Call call) {
    forRun.add(call);
    limitHold(call);
  }

  boolean anyForRun() {
    return !forRun.isEmpty();
  }

  List<Call> allForRun() {
    return List.copyOf(forRun);
  }

  boolean removeForRun(Call call) {
    return forRun.remove(call);
  }

  /** Bounds a call's wait, since its caller may have left, and its place holds others up. */
  void limitHold(Call call) {
    long endMillis = context.clockMillis + Timings.HOLD_MILLIS;
    if (call.request instanceof Request.Take) {
      holds.add(new Hold(call, Math.min(call.deadlineMillis, endMillis)));
    } else {
      holds.add(new Hold(call, endMillis));
    }
  }

  /**
   * Hands over the calls that have queued for too long, and returns when the next will have. A
   * backlog of triggers, or a line that moves, may be long without any fault, so a call stays
   * behind it while it is wanted.
   */
  long endHolds(Predicate<Call> isWanted, Consumer<Call> answer) {
    while (!holds.isEmpty()) {
      Call call = holds.element().call;
      boolean queues = forRun.contains(call) || forKeys.contains(call);
      if (queues && holds.element().endMillis > context.clockMillis) {
        return holds.element().endMillis;
      }
      holds.remove();
      if (queues && call.getsAhead.getAsBoolean() && isWanted.test(call)) {
        limitHold(call);
      } else if (queues) {
        forRun.remove(call);
        call.leaveQueue.run();
        removeForKeys(call);
        call.heldTooLong = true;
        answer.accept(call);
      }
    }
    return Long.MAX_VALUE;
  }
}
