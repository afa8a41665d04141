package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Ledger;
import blackboard.core.progress.Signal;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Keeps versions in the order of clients' changes. A change is made only in a version that is no
 * earlier than any which was given before it began, and no later than any which can still be given.
 * So the order holds also for a change whose caller gives up before the answer.
 *
 * <p>A change therefore waits until its partition's cut has passed the others. A later tier may be
 * runs behind the first, so there a write or a release also waits until the coordinator has named
 * its run.
 */
public final class WriteOrder {
  private final Context context;
  private final Ledger ledger;
  private final Outgoing outgoing;
  private final ArrayDeque<Call> held = new ArrayDeque<>();
  private final RunInquiry inquiry;

  WriteOrder(Context context, RunInquiry inquiry, Ledger ledger, Outgoing outgoing) {
    this.context = context;
    this.ledger = ledger;
    this.outgoing = outgoing;
    this.inquiry = inquiry;
  }

  /** Whether a change must wait. Refuses one that has done so for too long. */
  boolean holdsBack(Call call, Request.Change change, boolean inRuns) {
    boolean isOrdered =
        Changes.joinsNextRun(change)
            || (inRuns
                ? Changes.isRelease(change) && Inbox.filesByRun(context)
                : Changes.needsFinishedRun(change));
    if (!isOrdered) {
      return false;
    }
    if (call.question == Signal.NO_QUESTION) {
      call.question = askForRun();
    }
    if (call.heldTooLong && !mayGo(call)) {
      throw new Refusal(
          Reply.Why.NOT_YET,
          "partition %d waits for another, which may lack its majority; see cluster status"
              .formatted(context.partition));
    }
    return !mayGo(call);
  }

  private boolean mayGo(Call call) {
    return !outgoing.keepsAcknowledgements() && inquiry.isAnswered(call.question);
  }

  /** A question after whose answer no write that is confirmed by now has a later {@link #run}. */
  public long askForRun() {
    return Inbox.filesByRun(context) ? inquiry.ask() : Signal.NO_QUESTION;
  }

  public boolean hasNamedRun(long question) {
    return inquiry.isAnswered(question);
  }

  /** Returns when to send it again. */
  public long sendQuestion() {
    return inquiry.send();
  }

  /** The run of a write that is saved now. */
  public long run() {
    return Math.max(inquiry.namedRun(), ledger.phase().nextRun());
  }

  void hold(Call call) {
    call.heldMillis = context.clockMillis;
    held.add(call);
  }

  boolean holdsAny() {
    return !held.isEmpty();
  }

  boolean hasFreed() {
    return holdsAny() && mayGo(held.element());
  }

  Call oldest() {
    return held.element();
  }

  Call takeOldest() {
    return held.remove();
  }

  /** Hands over the calls that have waited for too long, and returns when a batch is next due. */
  long endBatch(Consumer<Call> answer) {
    while (holdEndMillis() <= context.clockMillis) {
      oldest().heldTooLong = true;
      answer.accept(takeOldest());
    }
    return holdsAny() ? Math.min(holdEndMillis(), inquiry.send()) : Long.MAX_VALUE;
  }

  private long holdEndMillis() {
    return holdsAny() && !hasFreed() ? oldest().heldMillis + Timings.HOLD_MILLIS : Long.MAX_VALUE;
  }
}
