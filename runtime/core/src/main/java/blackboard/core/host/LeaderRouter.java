package blackboard.core.host;

import blackboard.core.machine.Leadership;
import blackboard.core.mesh.Detours;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.PeerMessage;
import blackboard.core.mesh.PeerMessage.Hint;
import blackboard.core.mesh.PeerMessage.Invitation;
import blackboard.core.mesh.PeerMessage.Post;
import blackboard.core.mesh.PeerMessage.Relayed;
import blackboard.wire.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds groups' leaders. A post that reaches the wrong node is passed on, and its origin is told
 * where to send the next; a replica in an election holds posts until it knows the winner.
 */
final class LeaderRouter {
  private static final int MAX_HOPS = 3;
  private static final int MAX_HINTS = 1 << 16;

  /**
   * A post's first step, the best first. A relay that limps is still quicker than a handshake, and
   * one that has just started has yet to shake hands with the nodes beyond it.
   */
  private enum Hop {
    SOUND_RELAY,
    DIRECT,
    LIMPING_RELAY,
    NEW_RELAY,
    NEW_LIMPING_RELAY,
    DIAL_TO_RELAY,
    DIRECT_DIAL
  }

  private final int self;
  private final Owner owner;
  private final Links links;
  private final Detours detours;
  private final Shortcuts shortcuts;
  private final Function<Group, @Nullable Replica> replicas;
  private final IntPredicate isStopping;
  private final Map<Group, Integer> hints = new HashMap<>();

  /**
   * How often a group's leader was not found. Posts then try other replicas first, since a move can
   * leave it far down the list.
   */
  private final Map<Group, Integer> misses = new HashMap<>();

  private long postCount;

  LeaderRouter(
      int self,
      Owner owner,
      Links links,
      Detours detours,
      Function<Group, @Nullable Replica> replicas,
      IntPredicate isStopping) {
    this.isStopping = isStopping;
    this.self = self;
    this.owner = owner;
    this.links = links;
    this.detours = detours;
    this.replicas = replicas;
    shortcuts = new Shortcuts(owner, links);
  }

  void tick(int millis) {
    for (int node : shortcuts.tick(millis, it -> links.vitalsOf(firstHop(it)).limps())) {
      dispatch(node, new Invitation(self));
    }
  }

  void receive(Invitation invitation) {
    if (invitation.node() != self) {
      shortcuts.accept(invitation);
    }
  }

  void send(Group from, Group to, byte[] body, int lingerMillis) {
    route(new Post(from, to, self, 0, lingerMillis, body));
  }

  void receive(Post post) {
    postCount++;
    learn(post.from(), post.origin());
    route(post);
  }

  void route(Post post) {
    Replica local = replicas.apply(post.to());
    if (local != null && local.expectsToKnowLeader()) {
      local.gate.post(post);
      return;
    }
    // Only the origin's hints are ever corrected, so two other nodes' could point at each other.
    boolean informed = post.origin() == self || (local != null && local.raft.leader() != 0);
    int known = informed ? knownLeader(post.to()) : 0;
    int leader = isGone(known) ? 0 : known;
    if (post.origin() != self) {
      dispatch(post.origin(), new Hint(post.to(), leader));
    }
    int next =
        leader != 0
            ? leader
            : otherReplica(post.to(), post.hops() + misses.getOrDefault(post.to(), 0));
    if (next != 0 && post.hops() < MAX_HOPS) {
      Post onward = post.onward();
      // One that lingers is among so many that it does better to share a relay's frames.
      boolean isUrgent = post.lingerMillis() <= 0;
      if (isUrgent && post.origin() == self) {
        shortcuts.notePostTo(next);
      }
      if (isUrgent && shortcuts.leadTo(next)) {
        links.send(next, onward);
      } else if (isRelayed(post, next)) {
        dispatch(next, onward);
        copyIfSlowToOpen(firstHop(next), next, onward);
      } else {
        detours.send(next, onward);
        copyIfSlowToOpen(next, next, onward);
      }
    }
  }

  /** A later hop, or a prompt post, is relayed only to save a handshake. */
  private boolean isRelayed(Post post, int node) {
    if (post.lingerMillis() != Leadership.DIRECT) {
      // On a link that has failed, it can get round a cut.
      return post.hops() == 0 || (!links.isOpen(node) && links.reachable(node));
    }
    // The links that it will need again are opened by StandbyLinks, if the node has any.
    return !links.isOpen(node)
        && links.reachable(node)
        && !links.isCrowded()
        && links.isOpen(firstHop(node));
  }

  /**
   * A dial shows only late that its node is dead, and each stage of a run may make another. So a
   * copy goes over open links to another replica, which knows who leads.
   */
  private void copyIfSlowToOpen(int firstHop, int node, Post post) {
    if (owner.isLargeCluster() && links.isSlowToOpen(firstHop)) {
      owner.replicas(post.to()).stream()
          .filter(other -> other != self && other != node)
          .filter(other -> links.isLively(other) && links.isOpen(firstHop(other)))
          .findFirst()
          .ifPresent(other -> dispatch(other, post));
    }
  }

  private void dispatch(int node, PeerMessage message) {
    int first = firstHop(node);
    if (first != node) {
      links.send(first, new Relayed(node, message));
    } else {
      detours.send(node, message);
    }
  }

  /** The best relay to a node, or else the node itself. */
  private int firstHop(int node) {
    int chosen = node;
    Hop best = links.isOpen(node) && links.isLively(node) ? Hop.DIRECT : Hop.DIRECT_DIAL;
    for (int relay : owner.relays(node)) {
      if (links.isLively(relay) && !isStopping.test(relay) && hopTo(relay).compareTo(best) < 0) {
        chosen = relay;
        best = hopTo(relay);
      }
    }
    return chosen;
  }

  private Hop hopTo(int relay) {
    boolean limps = links.vitalsOf(relay).limps();
    if (links.isSeasoned(relay)) {
      return limps ? Hop.LIMPING_RELAY : Hop.SOUND_RELAY;
    } else if (links.isOpen(relay)) {
      return limps ? Hop.NEW_LIMPING_RELAY : Hop.NEW_RELAY;
    }
    return Hop.DIAL_TO_RELAY;
  }

  /** How many posts have come from other nodes. */
  long postCount() {
    return postCount;
  }

  /** The node, if any, to which a post for a group would go now. */
  Stream<Integer> firstChoice(Group group) {
    return Stream.of(knownLeader(group), otherReplica(group, misses.getOrDefault(group, 0)))
        .filter(node -> node != 0 && !isGone(node))
        .limit(1);
  }

  /**
   * Whether the map says that a node is down or has left, and no link says otherwise. In a large
   * cluster most nodes have no link on which they could have noticed.
   */
  private boolean isGone(int node) {
    return owner.isLargeCluster()
        && !owner.isUp(node)
        && !links.isOpen(node)
        && !detours.leadTo(node);
  }

  /** The origin has no link on which to notice that a node is gone, so its relay finds another. */
  void passOn(Relayed relayed) {
    if (relayed.message() instanceof Post post
        && (!isLively(relayed.node()) || isGone(relayed.node()))) {
      route(post);
    } else if (relayed.node() != self) {
      detours.send(relayed.node(), relayed.message());
      if (relayed.message() instanceof Post post && post.hops() < MAX_HOPS) {
        copyIfSlowToOpen(relayed.node(), relayed.node(), post.onward());
      }
    }
  }

  /** Whether a message for a node can be expected to arrive, directly or by a detour. */
  boolean reaches(int node) {
    return links.reachable(node) || detours.leadTo(node);
  }

  private boolean isLively(int node) {
    return links.isLively(node) || detours.leadTo(node);
  }

  boolean hasReplica(Group group) {
    return replicas.apply(group) != null;
  }

  void learn(Group group, int leader) {
    if (leader != 0) {
      misses.remove(group);
    } else if (misses.merge(group, 1, (count, _) -> (count + 1) % MAX_HINTS) == 1
        && misses.size() > MAX_HINTS) {
      misses.clear();
    }
    if (leader == 0 || leader == self) {
      hints.remove(group);
    } else if (hints.put(group, leader) == null && hints.size() > MAX_HINTS) {
      hints.clear();
    }
  }

  /** Another node, reachable, that is thought to lead the group; or 0. */
  int knownLeader(Group group) {
    Replica local = replicas.apply(group);
    int leader = local == null ? 0 : local.raft.leader();
    if (leader == 0) {
      int hinted = hints.getOrDefault(group, 0);
      leader = isLively(hinted) ? hinted : 0;
    }
    return leader != self && reaches(leader) ? leader : 0;
  }

  /**
   * Another node, reachable, that holds a replica; or 0. Each turn starts further down the list.
   */
  int otherReplica(Group group, int turn) {
    List<Integer> holders = owner.replicas(group);
    int overdue = 0;
    for (int i = 0; i < holders.size(); i++) {
      int node = holders.get((turn + i) % holders.size());
      if (node != self && reaches(node)) {
        // A map that is out of date must not steer the search for a newer one.
        if (isLively(node) && (group.equals(Group.CONTROL) || !isGone(node))) {
          return node;
        }
        overdue = node;
      }
    }
    return overdue;
  }
}
