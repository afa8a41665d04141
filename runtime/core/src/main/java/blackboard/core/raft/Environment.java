package blackboard.core.raft;

import java.util.function.Consumer;

/**
 * What a replica's consensus needs from its node. Messages may be lost, late or repeated, but a
 * group at rest sends none, so the node must report a lost connection: see {@link Raft#peerLost}.
 */
public interface Environment {
  void send(int node, Message message);

  /** False once the node has stopped answering, whatever the group. */
  boolean reachable(int node);

  /** Whether more entries may be queued for a node. After a no, a flush must follow. */
  boolean hasRoom(int node);

  /** Whether an entry can be had without waiting for the disk. After a no, a flush must follow. */
  boolean isAtHand(long index);

  void schedule(long delayMillis, Runnable job);

  int random(int bound);

  /** Asks for {@link Raft#flush} once the events that are ready now have been handled. */
  void flushSoon();

  /** False if this node would hand a lead on as soon as it had won it. */
  default boolean isFitToLead() {
    return true;
  }

  /** This replica succeeds another leader, at its request or because it was lost. */
  default void elected(boolean handedOver) {}

  /** This replica has stopped leading. Its log and commit index are still as it left them. */
  void deposed();

  /** Has a node call {@link Raft#abstain}, and hears once that is durable, or has failed. */
  void askToAbstain(int node, Consumer<Boolean> agreed);

  /** Starts to stream the state to a node; {@link Raft#imageEnded} reports the outcome. */
  void startImage(int node);

  void stopImage(int node);
}
