package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Ledger;
import blackboard.wire.space.Reply;
import blackboard.wire.space.RequestId;

/** Judges the dates of requests by the clock of one leader's term. */
record Dating(Context context, long term, Ledger ledger) {
  /** Whether another copy may have applied so long ago that its reply has been swept. */
  boolean mayBeStale(RequestId id) {
    return id.sentAfter()
        .filter(sent ->
            sent.term() != term
                || context.clockMillis - sent.millis() > id.mostAgeMillis() - id.ageMillis())
        .isPresent();
  }

  byte[] redate() {
    return Outgoing.REPLIES.encode(
        new Reply.Redate(
            new RequestId.Moment(term, context.clockMillis), ledger.phase().revision()));
  }
}
