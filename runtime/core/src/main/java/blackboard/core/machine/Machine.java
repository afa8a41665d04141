package blackboard.core.machine;

import blackboard.wire.Group;
import java.util.List;

/**
 * The state of one replica of a group. The host calls it from one thread at a time, except {@link
 * #read}.
 *
 * <p>A follower's state changes only by {@link #apply}. A leader changes its state first and
 * proposes the change as an entry, so it runs ahead of the commit; its own entries are never
 * applied to it.
 */
public interface Machine {
  /** Applies a committed entry that this replica did not propose in its present term. */
  void apply(byte[] entry);

  /** An entry's length before any compression. Any thread may ask. */
  default int plainLength(byte[] entry) {
    return entry.length;
  }

  /** The most memory that an entry can add to the state. Any thread may ask. */
  default long weigh(byte[] entry) {
    return entry.length;
  }

  /**
   * The entries so far were committed long ago, so no reader will come for the states that they
   * passed through. A replay runs through minutes of those in a second.
   */
  default void forgetPast() {}

  /** Carries out any entries that it has put off, so that the node's account shows their effect. */
  default void settle() {}

  /** This replica now leads, and every earlier entry is committed and applied. */
  void lead(Leadership leadership);

  /** The oldest proposal that was outstanding has committed. */
  void committed();

  /**
   * This replica no longer leads. It must return to the state of its last committed proposal; later
   * ones that do commit come back through {@link #apply}. The host redirects unanswered calls.
   */
  void follow();

  /** A client's call to the leader. */
  void call(Caller caller, byte[] body);

  /** A message to the leader from another group's. It may be lost, late or repeated. */
  void receive(Group from, byte[] body);

  /**
   * Does about a millisecond of work. The host calls it after handing over each burst of events.
   *
   * @return milliseconds until it should be called again with no event: 0 for at once, {@link
   *     Long#MAX_VALUE} for never
   */
  long step();

  /** How much its steps hold up its whole space. Any thread may ask. */
  default Urgency urgency() {
    return Urgency.ROUTINE;
  }

  /** The groups that report straight to this one's leader. Any thread may ask. */
  default List<Group> children() {
    return List.of();
  }

  /** A client's call to any replica. Runs on a reader thread, beside the other methods. */
  void read(Caller caller, byte[] body);

  /** Freezes the committed state: all entries applied, and all proposals reported committed. */
  Image image();

  /**
   * Whether its open images hold more of what it has replaced than the node has room for. The host
   * then gives it no entry and no step, and brings those images to an end.
   */
  default boolean awaitsImage() {
    return false;
  }

  /** Starts to replace the whole state. Never called on a leader. */
  Restore restore();

  /**
   * The replica has closed, and only reads may still arrive, whose answers go nowhere. Timers and
   * queues may refer to the machine for seconds yet, so it must let go of its state itself.
   */
  default void discard() {}

  /** An image being read back. Until {@link #finish}, the machine is asked nothing else. */
  interface Restore {
    void add(byte[] piece);

    /** What the pieces so far take, if the machine counts that. */
    default long heapBytes() {
      return 0;
    }

    void finish();
  }
}
