package blackboard.core.verbs;

import blackboard.core.admission.Admission;
import blackboard.core.channel.Outgoing;
import blackboard.wire.space.Reply;

/** What writes ask of a leader's {@link Admission}, and what their replies say of it. */
public record TriggerLimit(Admission admission) {
  /** Adds the time to retry. */
  Refusal refusal(Refusal busy) {
    return new Refusal(
        new Reply.Refused(busy.reply.why(), busy.reply.message(), admission.retryMillis()));
  }

  /** What to send for a reply that has been stored as these bytes. */
  byte[] withAdvice(Reply reply, byte[] stored) {
    return reply instanceof Reply.Saved saved && admission.isBehind()
        ? Outgoing.REPLIES.encode(new Reply.Saved(saved.version(), true))
        : stored;
  }
}
