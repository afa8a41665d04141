package blackboard.core.partition;

import blackboard.wire.space.Reply;

/** Ends a client's call before it has changed anything. */
final class Refusal extends RuntimeException {
  final Reply.Refused reply;

  Refusal(Reply.Why why, String message) {
    super(message, null, false, false);
    reply = new Reply.Refused(why, message);
  }

  static Refusal invalid(String message) {
    return new Refusal(Reply.Why.INVALID, message);
  }
}
