package blackboard.core.raft;

import blackboard.core.raft.Members.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Chooses a leader's next change of members. A change adds or removes at most one voter, and is
 * made only when the last has committed (chapter 4 of Ongaro's thesis). The target is in the log,
 * so the next leader carries on where this one stops.
 */
final class Steering {
  private final Raft raft;
  private final RaftLeader leader;
  private final Members current;
  private final List<Member> all = new ArrayList<>();
  private final long reachedEpoch;
  private long epoch;
  private List<Integer> target;

  Steering(Raft raft, RaftLeader leader) {
    this.raft = raft;
    this.leader = leader;
    current = raft.members();
    epoch = current.epoch();
    target = current.target();
    Members committed = raft.membersAt(raft.commitIndex());
    reachedEpoch = Math.max(current.reachedEpoch(), committed.settled() ? committed.epoch() : -1);
    for (Member member : current.all()) {
      MemberProgress progress = progress(member.node());
      // A supplanted id is never named again: its folder would count towards its own naming.
      long bootId = progress.claimsSure ? member.bootId() : progress.bootId;
      all.add(new Member(member.node(), member.voter(), bootId));
    }
  }

  /** The same members, naming the boot id of each that is unsure. */
  Members named() {
    return new Members(List.copyOf(all), epoch, target, reachedEpoch, raft.commitIndex());
  }

  /** The next members, if any change is due. It may start a handover instead. */
  Optional<Members> next(long wantedEpoch, List<Integer> wanted) {
    if (wantedEpoch > epoch) {
      epoch = wantedEpoch;
      target = wanted;
    }
    target = target.stream().filter(node -> !raft.gone().contains(node)).toList();
    if (target.isEmpty()) {
      target = List.of(raft.self);
    }
    all.removeIf(
        member -> !member.voter() && !target.contains(member.node()) && member.node() != raft.self);
    for (int node : target) {
      if (!current.contains(node)) {
        all.add(new Member(node, false, 0));
      }
    }
    changeOneVoter();
    boolean same =
        all.equals(current.all())
            && epoch == current.epoch()
            && reachedEpoch == current.reachedEpoch()
            && target.equals(current.target());
    if (same && !target.contains(raft.self) && current.learners().isEmpty()) {
      transferLead();
    }
    return same ? Optional.empty() : Optional.of(named());
  }

  private void changeOneVoter() {
    for (int node : raft.gone()) {
      if (all.removeIf(member -> member.node() == node)) {
        return;
      }
    }
    for (int i = 0; i < all.size(); i++) {
      Member member = all.get(i);
      if (!member.voter()
          && current.contains(member.node())
          && leader.keepsUp(progress(member.node()))) {
        // A learner can be sure from an earlier stay in the group, and so may another folder.
        all.set(i, new Member(member.node(), true, progress(member.node()).bootId));
        return;
      }
    }
    // A silent voter raises the majority, so once it is replaced it waits for no other learner.
    List<Member> voters = all.stream().filter(Member::voter).toList();
    boolean hasLearners = voters.size() < all.size();
    if (voters.size() > target.size()) {
      voters.stream()
          .filter(member -> (!hasLearners || isSilent(member)) && mayLeave(member))
          .min(Comparator.comparing(member -> !isSilent(member)))
          .ifPresent(all::remove);
    }
  }

  private boolean isSilent(Member member) {
    return !leader.isAnswering(progress(member.node()));
  }

  private boolean mayLeave(Member leaver) {
    int node = leaver.node();
    if (node == raft.self || target.contains(node)) {
      return false;
    }
    List<MemberProgress> rest =
        leader.members().stream().filter(other -> other.node != node).toList();
    return Seat.quorumValue(rest, other -> leader.keepsUp(other) ? 1 : 0) == 1;
  }

  /**
   * To the voter of longest standing: one that is new or has just returned may still be loading.
   */
  private void transferLead() {
    List<Integer> voters = new ArrayList<>(current.voters());
    voters.sort(Comparator.comparing(node -> progress(node).recentReturns > 0));
    for (int node : voters) {
      if (target.contains(node) && leader.transferLead(node)) {
        return;
      }
    }
  }

  private MemberProgress progress(int node) {
    return leader.members().stream().filter(each -> each.node == node).findFirst().orElseThrow();
  }
}
