package blackboard.core.verbs;

import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.ledger.Ledger;
import blackboard.core.verbs.Outcome.Ready;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;

/**
 * Stores a value under a request's id, as a client does for the first use of an idempotency key.
 */
record RememberVerb(Context context, Ledger ledger, Editor editor) {
  Outcome remember(Request.Remember remember, Engine engine) {
    if (remember.value().length == 0) throw Refusal.invalid("nothing is remembered");
    refuseIfLate(remember);
    passOn(remember, engine);
    return new Ready(new Reply.Remembered(remember.value()));
  }

  /**
   * A client with a newer program may have looked for this use already, here or at its home. The
   * letter of one that is let in has arrived before a hold begins.
   */
  private void refuseIfLate(Request.Remember remember) {
    int revision = remember.revision();
    if (revision == Request.Write.UNFENCED) {
      return;
    }
    int present = ledger.phase().revision();
    if (revision < context.keysRevision) {
      throw present < context.keysRevision
          ? Editor.held()
          : Refusal.invalid("a deploy may have moved the call since revision " + revision);
    }
    if (remember.passTo() != Request.Remember.NOBODY) {
      editor.refuseIfHeld();
    }
  }

  /** In runs no partition stands in for another, and tiers could not carry the letter. */
  void passOn(Request.Remember remember, Engine engine) {
    int to = remember.passTo();
    if (to == Request.Remember.NOBODY || to == context.partition) {
      return;
    }
    if (to < 0 || to >= context.partitions || engine.schema().inRuns()) {
      throw Refusal.invalid("a key cannot be passed to partition %d".formatted(to));
    }
    RequestId id = remember.id();
    engine.tell(to, new Letter.KeyUsed(id.session(), id.sequence(), remember.value()));
  }
}
