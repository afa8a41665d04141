package blackboard.core.machine;

import blackboard.wire.access.Grant;
import blackboard.wire.access.Need;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.function.IntSupplier;

/** Where the answer to one client call goes. Any thread may use it. */
public interface Caller {
  /** Answers at once. Only for facts that are already committed, and for refusals. */
  void answer(byte[] body);

  /**
   * Sets room aside for the answer to a call that changes nothing, until that is sent. If there is
   * none, this is false, and the caller has been told to ask again.
   */
  default boolean reserveAnswer(long bytes) {
    return true;
  }

  /** Whether it is known that no answer can reach the caller any more. */
  default boolean isGone() {
    return false;
  }

  /** How long ago this node read the call, which may since have waited for a long batch. */
  default long millisAtNode() {
    return 0;
  }

  /** Whether the caller has sent nothing for so long that it may be dead. */
  default boolean isSilent() {
    return false;
  }

  /** Whether the call came on a client's connection, and not from a node of the cluster. */
  default boolean isClient() {
    return false;
  }

  /** A value that is equal for all calls on one connection. */
  default Object connection() {
    return this;
  }

  /** What the caller may do. Its node has checked the call against that already. */
  default Grant grant() {
    return Grant.OWNER;
  }

  /** Whether it may have a program's jar, given the revisions that may have run it. */
  default boolean maySee(String program, List<SpaceSpec> revisions) {
    return grant().spaces().isEmpty()
        || revisions.stream()
            .filter(spec -> spec.program().equals(program))
            .anyMatch(spec -> grant().allows(Need.MONITOR, spec.finalName()));
  }

  /** In place of an answer, tells a client that its token does not allow the call. */
  default void deny(String reason) {
    throw new UnsupportedOperationException("only a client's call can be denied");
  }

  /** Logs that the caller makes a change, such as "drops the space bank", and who that is. */
  default void audit(String deed) {}

  /**
   * Sends a client's listener something before the answer, if the call is still open. Like {@link
   * #answer}, it is only for what is committed.
   */
  default void push(long listener, byte[] body) {}

  /** Whether the client had much unread at the last {@link #push}. */
  default boolean isSwamped() {
    return false;
  }

  /**
   * Answers a read once more urgent traffic leaves room. Call it on a reader's thread.
   *
   * @param answer gives the size of what it has sent
   */
  default void inTurn(int callBytes, IntSupplier answer) {
    var _ = answer.getAsInt();
  }

  /** Runs a job for a client's call on a reader's thread, after a delay that may be 0. */
  default void later(long delayMillis, Runnable job) {
    throw new UnsupportedOperationException("only a client's call can be put off");
  }
}
