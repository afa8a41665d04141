package blackboard.core.raft;

import blackboard.core.log.BootIds;
import java.util.List;

/**
 * Stops a group whose disks may together have lost a commit. A replica is <i>amnesic</i> from when
 * its node finds its folder emptied or damaged until it is sure again. A quorum of every voter
 * relies on one holder of each commit still having it, so it proves nothing where the amnesic could
 * have been all of them. Such a group waits until an operator accepts the loss; see {@link Losses}.
 */
public final class Amnesia {
  private Amnesia() {}

  /**
   * Whether these members could have committed without the others. Half of the voters could, after
   * removing one. So could one of one or two voters, with a learner that it had promoted.
   */
  public static boolean mayHideCommits(List<Integer> amnesic, List<Integer> voters) {
    long voterCount = amnesic.stream().filter(voters::contains).count();
    return amnesic.size() > 1 && 2 * voterCount >= voters.size();
  }

  /** The amnesic among those who have answered, if they are too many to go on; otherwise none. */
  static List<Integer> blockers(Raft raft, List<? extends Seat> seats) {
    Members committed = raft.membersAt(raft.commitIndex());
    List<Integer> amnesic =
        seats.stream()
            .filter(seat -> !seat.gone && BootIds.showsAmnesia(seat.bootId, seat.claimsSure))
            // Whatever that one has forgotten precedes the entry that names it, so this log has it.
            .filter(seat -> committed.bootIdOf(seat.node) != seat.bootId)
            .filter(seat -> mayHaveVoted(raft, seat))
            .map(seat -> seat.node)
            .toList();
    return mayHideCommits(amnesic, raft.members().voters()) ? amnesic : List.of();
  }

  /** A learner is promoted only under a boot id that both of two voters hold in their logs. */
  private static boolean mayHaveVoted(Raft raft, Seat seat) {
    return seat.voter
        || raft.members().voters().size() == 1
        || raft.history.from(raft.commitIndex()).stream()
            .mapToLong(members -> members.bootIdOf(seat.node))
            .anyMatch(named -> Seat.isSupplanted(seat.bootId, named));
  }
}
