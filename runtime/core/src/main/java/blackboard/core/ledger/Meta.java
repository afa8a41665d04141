package blackboard.core.ledger;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Phase;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;

/**
 * The one row of a partition that every entry rewrites.
 *
 * @param admittedMillis the time as of which the present run was admitted; later timers wait
 * @param admitBelow the inbox rows with lower numbers belong to the present run
 * @param unsettled the balance of all chunks
 * @param late the balance of the chunks of earlier versions
 * @param enteredMillis when a later tier entered the present run, until it has learnt the run's
 *     time, which lies between {@code admittedMillis} and this; otherwise 0
 */
public record Meta(
    Place place,
    long clockMillis,
    long admittedMillis,
    long admitBelow,
    long nextNumber,
    long logicalTime,
    Balance unsettled,
    Balance late,
    @Since(7) long enteredMillis) {
  /** A {@link Phase} as it is stored. */
  record Place(
      long version, int stage, long closed, int revision, boolean paused, @Since(7) boolean ahead) {
    Place(Phase phase) {
      this(
          phase.version(),
          phase.stage(),
          phase.closed(),
          phase.revision(),
          phase.paused(),
          phase.ahead());
    }

    Phase phase(boolean joint) {
      return new Phase(version, stage, closed, revision, paused, joint, 0, ahead);
    }
  }

  private static final Codec<Meta> CODEC = Codec.of(Meta.class);

  public static Meta of(Store store, long firstVersion) {
    byte[] bytes = store.get(Trees.META, 0, 0, 0);
    return bytes == null
        ? new Meta(
            new Place(Phase.first(firstVersion)), 0, 0, 0, 0, 0, Balance.ZERO, Balance.ZERO, 0)
        : CODEC.decode(bytes);
  }

  /** Its phase, but for whether the run is joint, which only a leader needs. */
  public Phase phase() {
    return place.phase(false);
  }

  void save(Store store) {
    store.put(Trees.META, 0, 0, 0, CODEC.encode(this));
  }
}
