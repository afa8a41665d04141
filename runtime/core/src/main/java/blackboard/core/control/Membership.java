package blackboard.core.control;

import blackboard.core.limits.Tuning;
import blackboard.core.log.BootIds;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply.Why;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.Roll;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * What the control group's leader believes about who is alive. None of it is replicated: a new
 * leader starts every count again, which delays a rebuild and never causes one.
 *
 * <p>A node is marked down when its parent in the tree has not heard from it and neither has the
 * leader, which a node calls when it cannot reach its parent. It comes up again by joining.
 */
final class Membership {
  /** Nodes tend to join in bursts; balancing waits this long for the rest. */
  private static final int BEATS_TO_STEADY = 2;

  private final Tuning tuning;
  private final Silence children = new Silence();
  private final TreeMap<Integer, Long> heardAtBeat = new TreeMap<>();
  private final TreeMap<Integer, Long> downSinceBeat = new TreeMap<>();
  private final TreeSet<Integer> suspects = new TreeSet<>();

  /** No member has left after this version of the map. */
  private long lastLeftVersion;

  private long beats;
  private long steadyAtBeat = BEATS_TO_STEADY;

  Membership(Tuning tuning, ClusterMap map) {
    this.tuning = tuning;
    lastLeftVersion = map.version();
    watch(map);
  }

  /** Follows a change of the map. */
  void watch(ClusterMap map) {
    children.watch(new Tree(map).children(Tree.ROOT));
    downSinceBeat.keySet().removeIf(node -> map.member(node).map(Member::up).orElse(true));
    for (Member member : map.members()) {
      if (!member.up()) {
        downSinceBeat.putIfAbsent(member.id(), beats);
      }
    }
  }

  void heard(NodeRequest.Follow follow, ClusterMap map) {
    if (map.member(follow.node()).filter(m -> m.address().equals(follow.address())).isPresent()) {
      heard(follow.node());
    }
  }

  private void heard(int node) {
    children.heard(node);
    heardAtBeat.put(node, beats);
    suspects.remove(node);
  }

  /** Takes a parent's word, unless the leader knows better. Says whether the map must change. */
  boolean suspect(List<Integer> nodes, ClusterMap map) {
    for (int node : nodes) {
      if (map.isUp(node) && !heardAtBeat.containsKey(node)) {
        suspects.add(node);
      }
    }
    return !suspects.isEmpty();
  }

  /** Counts one beat, and says whether a wait has run out. */
  boolean beat(ClusterMap map) {
    beats++;
    heardAtBeat.values().removeIf(beat -> beats - beat >= tuning.silentBeats(map));
    boolean due = suspect(children.beat(tuning.silentBeats(map)), map) || beats == steadyAtBeat;
    for (long since : downSinceBeat.values()) {
      due |= beats - since == beatsIn(tuning.rebuildAfterMillis());
      due |= beats - since == beatsIn(tuning.forgetAfterMillis());
    }
    return due;
  }

  private long beatsIn(long millis) {
    return Math.max(1, millis / tuning.beatMillis());
  }

  /** Whether a node has been down so long that its replicas should be rebuilt elsewhere. */
  boolean isDead(int node) {
    return isDownFor(node, tuning.rebuildAfterMillis());
  }

  private boolean isDownFor(int node, long millis) {
    return beats - downSinceBeat.getOrDefault(node, beats) >= beatsIn(millis);
  }

  boolean isSteady() {
    return beats >= steadyAtBeat;
  }

  void markSuspectsDown(MapDraft draft) {
    ClusterMap map = draft.map();
    for (int node : suspects) {
      map.member(node).ifPresent(m -> draft.edit(new MapDelta.PutMember(m.withUp(false))));
    }
    suspects.clear();
  }

  /** Adds or updates a member, and returns its id. */
  int admit(ControlRequest.Join join, MapDraft draft) throws ControlRefusal {
    ClusterMap map = draft.map();
    String address = join.profile().address();
    if (join.node() < 0 || (join.cluster() != 0 && join.cluster() != map.cluster())) {
      throw new ControlRefusal(
          Why.INVALID, "the data folder at " + address + " is another cluster's");
    }
    Optional<Member> atAddress =
        map.members().stream()
            .filter(member -> member.address().equals(address))
            .filter(member -> !map.roll().isRemoved(member.id()))
            .min((a, b) -> Boolean.compare(b.up(), a.up()));
    int lastNode = Math.max(map.roll().lastNode(), map.members().getLast().id());
    int id = join.node() != 0 ? join.node() : atAddress.map(Member::id).orElse(lastNode + 1);
    Member old = map.member(id).orElse(null);
    if (join.cluster() != 0 && (old == null || map.roll().since(id) != join.since())) {
      throw new ControlRefusal(
          Why.NOT_FOUND, "the data folder at " + address + " has left the cluster");
    }
    // A request can outlast its node's drain. Admitting it would make a member with no process.
    if (old == null && join.mapVersion() < lastLeftVersion) {
      throw new ControlRefusal(Why.NOT_YET, "its map is from before the members last changed");
    }
    // A cluster's only node is the one that is deciding this, so it answers nowhere else.
    boolean alone = join.cluster() != 0 && map.members().size() == 1;
    if (old != null && old.up() && !old.address().equals(address) && !alone) {
      throw new ControlRefusal(
          Why.NOT_YET,
          "node %d still answers at %s; stop it, or give this node another id"
              .formatted(id, old.address()));
    }
    Member member =
        old == null
            ? new Member(id, join.profile(), freeSlot(map), true, false)
            : new Member(id, join.profile(), old.slot(), true, old.draining());
    if (!member.equals(old)) {
      // The folder that an empty one replaces may have granted leases that no other lists.
      if (old != null && join.cluster() == 0) Departures.note(old, draft);
      draft.edit(new MapDelta.PutMember(member));
      if (old == null) {
        long boot = join.profile().boot();
        draft.edit(new MapDelta.Admit(new Roll.Admission(id, draft.version(), boot)));
      } else if (outdatesAdmission(join, old, map.roll().admittedBoot(id))) {
        draft.edit(new MapDelta.Admit(new Roll.Admission(id, map.roll().since(id))));
      }
      if (old == null || isDead(id)) {
        steadyAtBeat = beats + BEATS_TO_STEADY;
      }
    }
    downSinceBeat.remove(id);
    heard(id);
    return id;
  }

  /** Only a folder that has not heard of its admission keeps that under a new boot id. */
  private static boolean outdatesAdmission(ControlRequest.Join join, Member old, long admitted) {
    long boot = join.profile().boot();
    return admitted != 0
        && boot != old.profile().boot()
        && (join.cluster() != 0 || !BootIds.areRelated(admitted, boot));
  }

  private static int freeSlot(ClusterMap map) {
    BitSet taken = new BitSet();
    map.members().forEach(member -> taken.set(member.slot()));
    return taken.nextClearBit(1);
  }

  /**
   * Removes the members that hold nothing, and are leaving or long gone. One that is up must first
   * know that it is leaving, or it would join again as a node that had been forgotten.
   */
  void release(MapDraft draft, IntPredicate knowsItIsLeaving) {
    ClusterMap map = draft.map();
    Set<Integer> holders = new HashSet<>();
    map.forEachGroup((_, placement) -> holders.addAll(placement.holders()));
    for (Member member : map.members()) {
      int node = member.id();
      boolean unwanted =
          (member.draining() && (!member.up() || knowsItIsLeaving.test(node)))
              || isDownFor(node, tuning.forgetAfterMillis());
      // A drop takes a node that has left for one that serves nobody. Only an operator can say so.
      if (unwanted
          && !holders.contains(node)
          && (map.roll().dropAwaiting(node).isEmpty() || map.roll().isRemoved(node))) {
        Departures.note(member, draft);
        draft.edit(new MapDelta.RemoveMember(member.id()));
        lastLeftVersion = draft.version();
      }
    }
  }
}
