package blackboard.core.control;

import blackboard.wire.control.ControlReply;

/** Why the control group will not do what it was asked. Thrown before any edit is made. */
final class ControlRefusal extends Exception {
  private final ControlReply.Refused reply;

  ControlRefusal(ControlReply.Why why, String message) {
    super(message, null, false, false);
    reply = new ControlReply.Refused(why, message);
  }

  ControlReply reply() {
    return reply;
  }
}
