package blackboard.core.host;

/** How a call from this node ended. */
public sealed interface Outcome {
  record Answered(byte[] body) implements Outcome {}

  /** No answer came in time. The call may still take effect. */
  record Failed(String reason) implements Outcome {}
}
