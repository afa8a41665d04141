package blackboard.core.host;

import blackboard.core.mesh.Detours;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.PeerMessage;
import blackboard.core.raft.Members;
import blackboard.core.raft.Raft;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when one replica's consensus goes round a cut link. That burdens the node in between, so
 * it is done only by a group that cannot otherwise elect a leader or finish a move.
 */
final class Bypasses {
  private final Links links;
  private final Detours detours;
  private final Owner owner;
  private final int self;

  /** For each node that is sought by a detour, the way to it at the last review. */
  private final Map<Integer, Integer> ways = new TreeMap<>();

  Bypasses(Facilities shared) {
    links = shared.links();
    detours = shared.detours();
    owner = shared.owner();
    self = shared.node();
  }

  private int wayTo(int node) {
    return ways.isEmpty() || !ways.containsKey(node) ? Detours.NO_WAY : detours.wayTo(node);
  }

  boolean leadTo(int node) {
    return wayTo(node) != Detours.NO_WAY;
  }

  boolean hasRoom(int node) {
    return links.hasRoom(leadTo(node) ? wayTo(node) : node);
  }

  void send(int node, PeerMessage message) {
    if (leadTo(node)) {
      detours.send(node, message);
    } else {
      links.send(node, message);
    }
  }

  /** The nodes to which a detour is in use or sought. */
  List<Integer> nodes() {
    return List.copyOf(ways.keySet());
  }

  /** Whether to heed a node that has come by a detour. A leader has sought those that it needs. */
  boolean admit(int node, Raft raft) {
    if (raft.leader() != self) {
      ways.putIfAbsent(node, detours.wayTo(node));
    }
    return ways.containsKey(node) || links.reachable(node);
  }

  /**
   * Tells the replica of the ways that have opened, changed or closed, as the links do of theirs.
   */
  void review(Replica replica) {
    Raft raft = replica.raft;
    if (replica.leads() ? !raft.members().atRest() : raft.isElectionStuck()) {
      raft.members().all().stream()
          .map(Members.Member::node)
          .filter(node -> node != self && !links.reachable(node))
          .filter(node -> owner.isUp(node) || !owner.isLargeCluster())
          .forEach(node -> ways.putIfAbsent(node, Detours.NO_WAY));
    }
    for (int node : List.copyOf(ways.keySet())) {
      int before = ways.getOrDefault(node, Detours.NO_WAY);
      boolean isNeeded =
          raft.leader() == node
              || (raft.members().contains(node) && (raft.leader() == 0 || replica.leads()));
      if (links.reachable(node) || !isNeeded) {
        ways.remove(node);
        replica.abortImage(node);
      } else if (wayTo(node) != before) {
        ways.put(node, wayTo(node));
        replica.abortImage(node);
        if (leadTo(node)) {
          raft.peerFound(node);
        } else {
          raft.peerLost(node);
        }
      }
    }
  }
}
