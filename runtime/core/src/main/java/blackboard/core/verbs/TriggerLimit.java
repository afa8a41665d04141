package blackboard.core.verbs;

import blackboard.core.admission.Admission;
import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Context;
import blackboard.wire.FormatChange;
import blackboard.wire.space.Reply;
import java.util.function.BooleanSupplier;

/**
 * What writes ask of a leader's {@link Admission}, and what their replies say of it.
 *
 * @param lacksMemory whether as many tasks wait as a partition may keep, however fast they run
 */
public record TriggerLimit(Context context, Admission admission, BooleanSupplier lacksMemory) {
  boolean isReached() {
    return admission.refusesTriggers() || lacksMemory.getAsBoolean();
  }

  /** Adds the time to retry. */
  Refusal refusal(Refusal busy) {
    return mayAdvise()
        ? new Refusal(
            new Reply.Refused(busy.reply.why(), busy.reply.message(), admission.retryMillis()))
        : busy;
  }

  /** What to send for a reply that has been stored as these bytes. */
  byte[] withAdvice(Reply reply, byte[] stored) {
    return reply instanceof Reply.Saved saved && admission.isBehind() && mayAdvise()
        ? Outgoing.REPLIES.encode(new Reply.Saved(saved.version(), true))
        : stored;
  }

  private boolean mayAdvise() {
    return context.level().has(FormatChange.ADMISSION_BY_DELAY);
  }
}
