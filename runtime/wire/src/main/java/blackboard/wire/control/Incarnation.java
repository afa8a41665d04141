package blackboard.wire.control;

import java.util.List;
import java.util.Optional;

/**
 * Who a process claims to be. An id and the version of the map that admitted it name one stay in
 * the cluster, and no later stay has the same two.
 *
 * @param since the version that admitted it; 0 for the first node, and for any that 0.2.0 admitted
 * @param address where it listens now
 * @param boots the latest boot ids of its data folder, which tell that from other folders that have
 *     borne the id
 * @param mapVersion a version in which it has seen that it is this member
 */
public record Incarnation(int node, long since, String address, List<Long> boots, long mapVersion) {
  /** A list of this length may lack some boot id that a map has yet to name. */
  public static final int MOST_BOOTS = 64;

  public Incarnation seenIn(long version) {
    return new Incarnation(node, since, address, boots, Math.max(mapVersion, version));
  }

  /** Whether a map that it has yet to see says that another folder has run in its place. */
  public boolean isReplacedIn(ClusterMap map) {
    return map.version() > mapVersion
        && boots.size() < MOST_BOOTS
        && map.member(node).filter(it -> !boots.contains(it.profile().boot())).isPresent();
  }

  public MemberStanding standingIn(ClusterMap map) {
    Optional<Member> member = map.member(node).filter(_ -> map.roll().since(node) == since);
    // Removed nodes may have gone on among themselves, so their version says nothing.
    if (map.roll().removal(node, since).filter(it -> it.atOnce() || member.isEmpty()).isPresent()) {
      return MemberStanding.REMOVED;
    } else if (since > 0 && map.version() >= since && !map.hasHad(node)) {
      return MemberStanding.STRANGER;
    } else if (map.version() <= mapVersion) {
      return MemberStanding.MEMBER;
    } else if (member.isEmpty()) {
      // A map that has lost entries since cannot know what they gave this node to hold.
      boolean leapt =
          map.version() / ClusterMap.LEAP > Math.max(since, mapVersion) / ClusterMap.LEAP;
      return leapt ? MemberStanding.REMOVED : MemberStanding.DEPARTED;
    }
    Member.Profile last = member.get().profile();
    return last.address().equals(address) || boots.contains(last.boot())
        ? MemberStanding.MEMBER
        : MemberStanding.SUPERSEDED;
  }
}
