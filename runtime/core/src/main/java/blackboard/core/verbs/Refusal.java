package blackboard.core.verbs;

import blackboard.wire.space.Reply;

/** Ends a client's call before it has changed anything. */
public final class Refusal extends RuntimeException {
  public final Reply.Refused reply;

  public Refusal(Reply.Why why, String message) {
    this(new Reply.Refused(why, message));
  }

  Refusal(Reply.Refused reply) {
    super(reply.message(), null, false, false);
    this.reply = reply;
  }

  public static Refusal invalid(String message) {
    return new Refusal(Reply.Why.INVALID, message);
  }

  public static Refusal noProgram() {
    return new Refusal(Reply.Why.NOT_YET, "this node is still loading the space's program");
  }
}
