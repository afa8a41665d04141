package blackboard.core.raft;

import java.util.List;

/**
 * Who belongs to a group. It takes effect on a replica as soon as it is in that replica's log.
 *
 * @param epoch the epoch of the placement that {@code target} came from
 * @param target the voters that the group is moving towards
 * @param reachedEpoch the epoch of the last target that an earlier, committed entry reached. A
 *     deposed leader can write that it has reached any target, but cannot commit that.
 * @param commitIndex the leader's commit index when it wrote this
 */
public record Members(
    List<Member> all, long epoch, List<Integer> target, long reachedEpoch, long commitIndex) {
  /** What a replica knows before it has heard from a leader. */
  public static final Members NONE = new Members(List.of(), -1, List.of(), -1, 0);

  /**
   * One replica.
   *
   * @param bootId the only boot id under which it counts as sure, and which this entry makes sure
   *     by committing; 0 if none has been named
   */
  public record Member(int node, boolean voter, long bootId) {}

  public static Members founding(List<Integer> voters) {
    return new Members(
        voters.stream().map(node -> new Member(node, true, 0)).toList(), 0, voters, 0, 0);
  }

  public List<Integer> voters() {
    return all.stream().filter(Member::voter).map(Member::node).toList();
  }

  public List<Integer> learners() {
    return all.stream().filter(member -> !member.voter()).map(Member::node).toList();
  }

  public boolean contains(int node) {
    return all.stream().anyMatch(member -> member.node() == node);
  }

  /** Whether the group has reached its target, and this entry says so. */
  public boolean atRest() {
    return settled() && reachedEpoch == epoch;
  }

  boolean settled() {
    return all.size() == target.size() && voters().containsAll(target);
  }

  /** The boot id that is named for a node, or 0. */
  long bootIdOf(int node) {
    return all.stream()
        .filter(member -> member.node() == node)
        .mapToLong(Member::bootId)
        .findFirst()
        .orElse(0);
  }
}
