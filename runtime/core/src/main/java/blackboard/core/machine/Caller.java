package blackboard.core.machine;

/** Where the answer to one client call goes. Any thread may use it. */
public interface Caller {
  /** Answers at once. Only for facts that are already committed, and for refusals. */
  void answer(byte[] body);

  /** Whether it is known that no answer can reach the caller any more. */
  default boolean isGone() {
    return false;
  }

  /** Whether the call came on a client's connection, and not from a node of the cluster. */
  default boolean isClient() {
    return false;
  }
}
