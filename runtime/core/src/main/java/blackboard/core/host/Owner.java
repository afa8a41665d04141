package blackboard.core.host;

import blackboard.core.machine.Allowance;
import blackboard.core.machine.Caller;
import blackboard.core.mesh.Peers;
import blackboard.wire.Group;
import blackboard.wire.access.Grants;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** What a host needs from the node around it. Every call is on the loop thread. */
public interface Owner extends Peers {

  /** The nodes thought to hold a group's replicas, the likeliest leader first. */
  List<Integer> replicas(Group group);

  /** How many partitions a space has, or 0 if it is not known. */
  default int partitionCount(int space) {
    return 0;
  }

  /** Whether a group may have finished a later move, after which this node deleted a replica. */
  default boolean hasMovedSince(Group group, long reachedEpoch) {
    return true;
  }

  /** Every node that {@link #relays} may name, or to which this one may have to pass a post. */
  default List<Integer> allRelays() {
    return List.of();
  }

  /** How the process has fared since this was last asked, which it will be again so much later. */
  default Processor processor(int againMillis) {
    return Processor.IDLE;
  }

  /** 0 if they are not known. */
  default int cores() {
    return 0;
  }

  /** The thousandths of a core that leading a group takes here, once that has been measured. */
  default OptionalInt work(Group group) {
    return OptionalInt.of(0);
  }

  /** What a local replica's rows take, without the tasks that it would have as a leader. */
  default long storedBytes(Group group) {
    return 0;
  }

  /** How large a local replica may grow. */
  default Allowance allowance(Group group) {
    return Allowance.UNLIMITED;
  }

  /**
   * A node acts as a voter of a group in which this one is sure that it votes alone. Returns
   * whether this one stops, as a copy from before the cluster grew.
   */
  default boolean yieldsTo(int node) {
    return false;
  }

  /** Runs at each of the host's beats, given their length. */
  default void tick(int millis) {}

  /** Asks that a replica be dropped and opened again empty. */
  default void startAfresh(Group group) {}

  /** The named tokens, as far as this node can tell. */
  default Grants grants() {
    return Grants.UNKNOWN;
  }

  /** The name under which a space is granted, if this node knows of it. */
  default Optional<String> nameOfSpace(int space) {
    return Optional.empty();
  }

  /** Runs a job on the loop, once the notes so far would outlast a power cut. */
  default void syncNotes(Runnable then) {
    then.run();
  }

  /** A call to the node itself, from a client or another node. */
  void call(Caller caller, byte[] body);

  /** A local replica's leader, members or sureness has changed. */
  void changed(Group group);

  /** Calls another node's owner. A failure comes back as a refusal. */
  default void ask(int node, NodeRequest request, Consumer<NodeReply> then) {
    then.accept(new NodeReply.Refused("this node makes no calls"));
  }

  /** A service has given up its lease on the tokens. */
  default void serviceLeft(long service) {}
}
