package blackboard.core.raft;

import blackboard.core.limits.Eras;
import blackboard.wire.codec.Codec;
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
public record Saved(
    long term,
    int votedFor,
    long votedForBootId,
    long floorIndex,
    long bornEpoch,
    Members founders,
    List<Integer> gone) {

  static final Codec<Saved> CODEC = Codec.of(Saved.class);

  /**
   * Begins an era, as {@link Losses} does, in the stored state of a replica that is not open yet.
   */
  public static byte[] inNextEra(byte[] state) {
    if (state.length == 0) {
      return state;
    }
    Saved saved = CODEC.decode(state);
    return CODEC.encode(saved.withVote(Eras.firstTermAfter(saved.term), 0, 0));
  }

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
