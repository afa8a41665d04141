package blackboard.core.partition;

import blackboard.core.channel.Outgoing;
import blackboard.core.machine.Caller;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.verbs.Calls;
import blackboard.core.verbs.Refusal;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.WritePlan;
import java.util.function.LongSupplier;

/** Hands each call that reaches a leader to the part that answers it. */
final class CallDispatcher {
  /**
   * This bounds the calls that are stored whole even on a full node, as a watch's template is in
   * every entry that it touches.
   */
  private static final int MOST_KEPT_CALL_BYTES = 16 << 10;

  private final LeaderParts parts;
  private final OwnReport report;
  private final LongSupplier busyNanos;

  CallDispatcher(LeaderParts parts, OwnReport report, LongSupplier busyNanos) {
    this.parts = parts;
    this.report = report;
    this.busyNanos = busyNanos;
  }

  /** Takes a call, or throws its {@link Refusal}. */
  void dispatch(Caller caller, Request request, int sizeBytes) {
    parts.readClock();
    refuseAtOnce(request, sizeBytes);
    Calls calls = parts.calls;
    Tracker tracker = parts.tracker;
    Outgoing outgoing = parts.outgoing;
    Revisions revisions = parts.revisions;
    switch (request) {
      case Request.Change _, Request.Advance _ -> calls.add(caller, request, sizeBytes, 0);
      case Request.Peek peek -> calls.add(caller, peek, sizeBytes, peek.waitMillis());
      case Request.PollWatch poll -> calls.add(caller, poll, sizeBytes, poll.waitMillis());
      case Request.LatestVersion latest -> tracker.waitFor(caller, latest, loaded());
      case Request.FreshVersion(long waitMillis, var goal, boolean _) ->
          tracker.waitFor(caller, request, waitMillis, goal, loaded());
      case Request.Await(long waitMillis, var goal) ->
          tracker.waitFor(caller, request, waitMillis, goal, loaded());
      case Request.Explain _ when parts.currentEngine() == null -> throw Refusal.noProgram();
      case Request.Explain _ -> calls.add(caller, request, sizeBytes, 0);
      case Request.ListParked list ->
          outgoing.answerIfLeading(caller, report.inspection().parked(list));
      case Request.ListDoubts list ->
          outgoing.answerIfLeading(caller, report.inspection().doubts(list));
      case Request.GetFates(var takes) -> outgoing.answerIfLeading(caller, calls.fatesOf(takes));
      case Request.GetStats() -> outgoing.answer(caller, report.stats(busyNanos.getAsLong()));
      case Request.AskRoom(long triggers) -> {
        // It is only advice, so it need not wait for a commit.
        parts.intake.advanceTo(parts.context.clockMillis);
        caller.answer(Outgoing.REPLIES.encode(parts.intake.grant(triggers)));
      }
      case Request.KeepHold keep -> outgoing.answer(caller, revisions.keepHold(keep));
      case Request.GetKeysAge() -> outgoing.answerIfLeading(caller, revisions.keysAge());
      case Request.GetOldCallsTime() -> outgoing.answerIfLeading(caller, revisions.oldCallsTime());
      case Request.GetDataVersion() -> outgoing.answerIfLeading(caller, revisions.dataVersion());
      case Request.Forgo forgo ->
          outgoing.answer(caller, revisions.forgo(forgo, tracker.heard().first()));
      case Request.JoinRuns join ->
          outgoing.answer(caller, parts.joining.join(join, tracker.heard().first()));
      case Request.Read _, Request.ExportHeld _, Request.CountOld _, Request.Follow _ ->
          throw Refusal.invalid("a snapshot is read at a replica");
    }
  }

  private void refuseAtOnce(Request request, int sizeBytes) {
    if (parts.regrouper.stall().isPresent()) {
      throw new Refusal(Reply.Why.NOT_YET, parts.regrouper.stall().get());
    }
    if (!(request instanceof Request.GetStats
        || request instanceof Request.Forgo
        || request instanceof Request.GetDataVersion)) {
      parts.revisions.refuseAfterLoss(request);
    }
    int mostBytes =
        switch (request) {
          case Request.StartWatch _, Request.Advance _ -> MOST_KEPT_CALL_BYTES;
          case Request.Remember _ -> WritePlan.MAX_USE_BYTES;
          default -> Integer.MAX_VALUE;
        };
    if (sizeBytes > mostBytes) {
      throw Refusal.invalid(
          "this call has %d bytes; the limit is %d".formatted(sizeBytes, mostBytes));
    }
    parts
        .cutting
        .stall(parts.tracker.passed())
        .ifPresent(why -> parts.calls.refuseIfForNextRun(request, why));
  }

  private Loaded loaded() {
    return parts.surroundings.program().orElseThrow(Refusal::noProgram);
  }
}
