package blackboard.core.verbs;

import blackboard.core.machine.Caller;
import blackboard.core.progress.Signal;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One call. Two with the same request are still two. */
final class Call {
  final Caller caller;
  final Request request;
  final long sizeBytes;

  /** The soonest that it can have reached this node. It may have lain there for a whole batch. */
  long earliestMillis;

  /** When its wait ends. A take has none, and takes nothing after this. */
  final long deadlineMillis;

  /** How far its search has come. */
  Optional<Position> searched = Optional.empty();

  /** Its template, while it is among the {@link LongSearches} and may go on to wait. */
  @Nullable Search search;

  /** Whether a match may have arrived among the tuples that it had already passed. */
  boolean overtaken;

  /** Whether it has queued for as long as it may. */
  boolean heldTooLong;

  /** The first question about its run that was asked after it came, if it needs an answer. */
  long question = Signal.NO_QUESTION;

  /** When {@link WriteOrder} began to hold it. */
  long heldMillis;

  /** Whether it has queued for keys, triggers or a run, or searched in an earlier batch. */
  boolean hasQueued;

  /** While it queues for keys or triggers, gives up its place there. */
  Runnable leaveQueue = () -> {};

  /** Whether that place is worth keeping, since what is ahead of it may be only a backlog. */
  BooleanSupplier getsAhead = () -> false;

  /** What an explain has found in its earlier stretches. */
  List<Reply.Explanation> explained = List.of();

  long explainedBytes;

  Call(Caller caller, Request request, long sizeBytes, long arrivedMillis, long waitMillis) {
    this.caller = caller;
    this.request = request;
    this.sizeBytes = sizeBytes;
    this.deadlineMillis = arrivedMillis + Math.clamp(waitMillis, 0, Timings.MAX_WAIT_MILLIS);
  }
}
