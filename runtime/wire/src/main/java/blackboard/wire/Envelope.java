package blackboard.wire;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.Since;
import java.nio.ByteBuffer;

/**
 * One frame between a client and a node. The body belongs to whoever is addressed.
 *
 * <p>Each call names the cluster that it is meant for, because an address can pass to another
 * cluster, and every cluster numbers its nodes, spaces and versions alike.
 */
public sealed interface Envelope {
  /**
   * The most items, such as tuples or keys, that the lists in one call's body may have together.
   */
  int MAX_ITEMS = 100_000;

  /** Named by a caller that has yet to learn its cluster's id. It gets only {@link ToNode}. */
  long ANY_CLUSTER = 0;

  /** For a group's leader. Any other node answers {@link Redirect}. */
  record ToLeader(long call, long cluster, Group group, byte[] body) implements Envelope {}

  /**
   * For any replica of a group that may answer clients; it is served from frozen state.
   *
   * @param movable whether a node that limps should send it on to the leader
   */
  record ToReplica(long call, long cluster, Group group, byte[] body, boolean movable)
      implements Envelope {
    public ToReplica(long call, long cluster, Group group, byte[] body) {
      this(call, cluster, group, body, false);
    }
  }

  /** For the node itself, which answers without a majority: its status and its cluster map. */
  record ToNode(long call, long cluster, byte[] body) implements Envelope {}

  record Answer(long call, byte[] body) implements Envelope {}

  /**
   * This node cannot answer the call, or no longer can.
   *
   * @param leader the node to try, or 0 if none is known
   * @param reason what the group waits for, in words for a user; empty if it has a leader
   * @param wasAdmitted whether the replica had the call, so that a write may still take effect
   */
  record Redirect(
      long call, int leader, String reason, boolean wasAdmitted, @Since(7) RefusalCode code)
      implements Envelope {
    public Redirect(long call, int leader, String reason, boolean wasAdmitted) {
      this(call, leader, reason, wasAdmitted, RefusalCode.NONE);
    }
  }

  /**
   * The node had no room to read the call, which changed nothing.
   *
   * @param forGood whether it is over the node's limit, so that it is no use to send it again
   */
  record Unread(long call, boolean forGood, String reason) implements Envelope {}

  /** Sent unasked while a call is open, to the listener that the call's body named. */
  record Pushed(long listener, byte[] body) implements Envelope {}

  /**
   * The number of the call whose encoding starts with these bytes. Each has it first, at full
   * width.
   */
  static long callOf(ByteBuffer head) {
    Input in = Input.of(head);
    in.unsigned();
    return in.fixedLong();
  }

  /**
   * Asks a replica who leads in place of a node. Its {@link Redirect} comes as soon as it knows, or
   * else names nobody after a while.
   */
  record WhoSucceeds(long call, long cluster, Group group, int node) implements Envelope {}

  /**
   * Opens a connection that is meant for another node. The receiver passes all later frames on,
   * both ways, and closes it if it cannot.
   */
  record Onward(long cluster, int node) implements Envelope {}

  /** The node belongs to another cluster than the call named, and has done nothing. */
  record Stranger() implements Envelope {}

  /**
   * The first frame of a caller that has a named token. Its connection has that token's rights and
   * no others. Nothing answers it, unless the connection is {@link Barred}.
   */
  @Since(5)
  record Login(String token) implements Envelope {
    @Override
    public String toString() {
      return "a login";
    }
  }

  /** The token is of no use in this cluster, and never will be. The connection closes. */
  @Since(5)
  record Barred(long cluster, String reason) implements Envelope {}

  /** The connection's token does not allow this call, which changed nothing. */
  @Since(5)
  record Denied(long call, String reason) implements Envelope {}

  /**
   * All that one connection says: a service has given up its lease on the tokens. It counts even
   * after a rejected login, since only the service and the administrators know its id.
   */
  @Since(7)
  record ServiceLeft(long service) implements Envelope {}

  /** Whether this is a call that a node of that cluster must not serve. */
  default boolean isForeignTo(long own) {
    return switch (this) {
      case ToLeader call -> call.cluster != own;
      case ToReplica call -> call.cluster != own;
      case WhoSucceeds call -> call.cluster != own;
      case Onward call -> call.cluster != own;
      case ToNode call -> call.cluster != own && call.cluster != ANY_CLUSTER;
      case Answer _,
          Redirect _,
          Unread _,
          Pushed _,
          Stranger _,
          Login _,
          Barred _,
          Denied _,
          ServiceLeft _ ->
          false;
    };
  }
}
