package blackboard.core.raft;

import java.util.List;

/**
 * What a replica keeps on disk beside its entries.
 *
 * @param votedFor the node that has this replica's vote in this term, or 0
 * @param floorIndex an index known to be committed. A replica whose log is shorter does not stand
 *     for election: it may know only long-gone members, among whom it could win.
 * @param bornEpoch the placement that the group had reached when this replica started empty
 * @param founders the members before the first entry
 * @param gone the voters that an operator has declared gone for good
 */
record Saved(
    long term,
    int votedFor,
    long votedForBootId,
    long floorIndex,
    long bornEpoch,
    Members founders,
    List<Integer> gone) {

  Saved withVote(long newTerm, int node, long bootId) {
    return new Saved(newTerm, node, bootId, floorIndex, bornEpoch, founders, gone);
  }

  Saved withFloor(long index) {
    return new Saved(term, votedFor, votedForBootId, index, bornEpoch, founders, gone);
  }

  Saved withBirth(long epoch) {
    return new Saved(term, votedFor, votedForBootId, floorIndex, epoch, founders, gone);
  }

  Saved withGone(List<Integer> nodes) {
    return new Saved(term, votedFor, votedForBootId, floorIndex, bornEpoch, founders, nodes);
  }
}
