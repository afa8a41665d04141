package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.wire.FormatLevel;
import blackboard.wire.space.Reply;

/** Ends a client's call before it has changed anything. */
public final class Refusal extends RuntimeException {
  public final Reply.Refused reply;

  public Refusal(Reply.Why why, String message) {
    super(message, null, false, false);
    reply = new Reply.Refused(why, message);
  }

  public static Refusal invalid(String message) {
    return new Refusal(Reply.Why.INVALID, message);
  }

  /** A client may hear that an upgrade is finalized before this leader does. */
  static void requireLevel(Context context, FormatLevel level) {
    if (!context.level().isAtLeast(level)) {
      throw new Refusal(
          Reply.Why.NOT_YET,
          "partition %d has yet to hear of 'cluster finalize'".formatted(context.partition));
    }
  }

  public static Refusal noProgram() {
    return new Refusal(Reply.Why.NOT_YET, "this node is still loading the space's program");
  }
}
