package blackboard.core.raft;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a replica knows beside its entries: its term and vote, and the facts that keep it from
 * electing, or being, a replica from the past.
 */
final class Memory {

  private final Log log;
  private Saved saved;
  private int openSyncs;
  private long savedBootId;
  private long fencedEpoch = -1;

  /** The founders are kept only if the log has no saved state. */
  Memory(Log log, Members founders) {
    this.log = log;
    if (log.state().length == 0) {
      saved = new Saved(0, 0, 0, 0, -1, founders, List.of());
      save(saved);
    } else {
      saved = Saved.CODEC.decode(log.state());
    }
  }

  long term() {
    return saved.term();
  }

  Members founders() {
    return saved.founders();
  }

  List<Integer> gone() {
    return saved.gone();
  }

  long bornEpoch() {
    return saved.bornEpoch();
  }

  long fencedEpoch() {
    return fencedEpoch;
  }

  /** Whether a change of term, vote or boot id is not yet durable. */
  boolean isSaving() {
    return openSyncs > 0;
  }

  /**
   * A leader names any boot id that it hears of. Were that then lost in a crash, this replica would
   * take it for another folder's, and itself for one that has lost entries.
   */
  void saveBootId() {
    if (!log.sure() && log.bootId() != savedBootId) {
      savedBootId = log.bootId();
      sync();
    }
  }

  void enterTerm(long term) {
    saveVote(term, 0, 0);
  }

  /** Gives this term's vote, unless it has gone to another. */
  boolean voteFor(int node, long bootId) {
    if (saved.votedFor() == 0) {
      saveVote(term(), node, bootId);
    }
    return saved.votedFor() == node && saved.votedForBootId() == bootId;
  }

  /** Remembers that an index is committed, whether or not this replica holds it. */
  void raiseFloor(long index) {
    if (index > saved.floorIndex()) {
      save(saved.withFloor(index));
    }
  }

  boolean isBelowFloor() {
    return log.lastIndex() < saved.floorIndex();
  }

  void fence(long reachedEpoch, boolean isEmpty) {
    fencedEpoch = Math.max(fencedEpoch, reachedEpoch);
    if (isEmpty && reachedEpoch > saved.bornEpoch()) {
      save(saved.withBirth(reachedEpoch));
    }
  }

  /**
   * Whether a replica that has got only this far missed a move. An operator who declares a voter
   * gone accepts that the latest move may have gone with it. Even then, a replica never stands in
   * for an earlier one on its node.
   */
  boolean isOutdated(long reachedEpoch) {
    return reachedEpoch < saved.bornEpoch() || (reachedEpoch < fencedEpoch && gone().isEmpty());
  }

  void declareGone(int node) {
    // The entries below the floor may have gone with it.
    save(saved.withGone(Stream.concat(gone().stream(), Stream.of(node)).toList()).withFloor(0));
  }

  /** Whether it has ever known of a committed entry. */
  boolean hasFloor() {
    return saved.floorIndex() > 0;
  }

  void dropFloor() {
    save(saved.withFloor(0));
  }

  void takeBack(int node) {
    save(saved.withGone(gone().stream().filter(other -> other != node).toList()));
  }

  /** Forgets the gone voters that the group has removed. */
  void forgetGoneOutside(Members members) {
    if (!gone().stream().allMatch(members::contains)) {
      save(saved.withGone(gone().stream().filter(members::contains).toList()));
    }
  }

  private void saveVote(long term, int node, long bootId) {
    save(saved.withVote(term, node, bootId));
    sync();
  }

  private void sync() {
    openSyncs++;
    log.sync(() -> openSyncs--);
  }

  private void save(Saved state) {
    saved = state;
    log.saveState(Saved.CODEC.encode(state));
  }
}
