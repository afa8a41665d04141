package blackboard.core.host;

import blackboard.core.host.PeerMessage.Hint;
import blackboard.core.host.PeerMessage.Post;
import blackboard.core.host.PeerMessage.Relayed;
import blackboard.core.machine.Leadership;
import blackboard.wire.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds groups' leaders. A post that reaches the wrong node is passed on, and its origin is told
 * where to send the next; a replica in an election holds posts until it knows the winner.
 */
final class Router {
  private static final int MAX_HOPS = 3;
  private static final int MAX_HINTS = 1 << 16;

  private final Host host;
  private final Map<Group, Integer> hints = new HashMap<>();

  Router(Host host) {
    this.host = host;
  }

  void send(Group from, Group to, byte[] body, int lingerMillis) {
    route(new Post(from, to, host.node, 0, lingerMillis, body));
  }

  void receive(Post post) {
    learn(post.from(), post.origin());
    route(post);
  }

  void route(Post post) {
    Replica local = host.replica(post.to());
    if (local != null && local.expectsToKnowLeader()) {
      local.gate.post(post);
      return;
    }
    // Only the origin's hints are ever corrected, so two other nodes' could point at each other.
    boolean informed = post.origin() == host.node || (local != null && local.raft.leader() != 0);
    int leader = informed ? knownLeader(post.to()) : 0;
    if (post.origin() != host.node) {
      dispatch(post.origin(), new Hint(post.to(), leader));
    }
    int next = leader != 0 ? leader : otherReplica(post.to(), post.hops());
    if (next != 0 && post.hops() < MAX_HOPS) {
      Post onward = post.onward();
      // Only the first hop is relayed, so that a post can get round a link that is cut.
      if (post.hops() == 0 && post.lingerMillis() != Leadership.DIRECT) {
        dispatch(next, onward);
      } else {
        host.detours.send(next, onward);
      }
    }
  }

  private void dispatch(int node, PeerMessage message) {
    for (int relay : host.owner.relays(node)) {
      if (host.links.isLively(relay)) {
        host.links.send(relay, new Relayed(node, message));
        return;
      }
    }
    host.detours.send(node, message);
  }

  /** The origin has no link on which to notice that a node is gone, so its relay finds another. */
  void passOn(Relayed relayed) {
    if (relayed.message() instanceof Post post && !isLively(relayed.node())) {
      route(post);
    } else if (relayed.node() != host.node) {
      host.detours.send(relayed.node(), relayed.message());
    }
  }

  /** Whether a message for a node can be expected to arrive, directly or by a detour. */
  boolean reaches(int node) {
    return host.links.reachable(node) || host.detours.leadTo(node);
  }

  private boolean isLively(int node) {
    return host.links.isLively(node) || host.detours.leadTo(node);
  }

  void learn(Group group, int leader) {
    if (leader == 0 || leader == host.node) {
      hints.remove(group);
    } else if (hints.put(group, leader) == null && hints.size() > MAX_HINTS) {
      hints.clear();
    }
  }

  /** Another node, reachable, that is thought to lead the group; or 0. */
  int knownLeader(Group group) {
    Replica local = host.replica(group);
    int leader = local == null ? 0 : local.raft.leader();
    if (leader == 0) {
      int hinted = hints.getOrDefault(group, 0);
      leader = isLively(hinted) ? hinted : 0;
    }
    return leader != host.node && reaches(leader) ? leader : 0;
  }

  /**
   * Another node, reachable, that holds a replica; or 0. Each turn starts further down the list.
   */
  int otherReplica(Group group, int turn) {
    List<Integer> replicas = host.owner.replicas(group);
    int overdue = 0;
    for (int i = 0; i < replicas.size(); i++) {
      int node = replicas.get((turn + i) % replicas.size());
      if (node != host.node && reaches(node)) {
        if (isLively(node)) {
          return node;
        }
        overdue = node;
      }
    }
    return overdue;
  }
}
