package blackboard.core.ledger;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Due;
import blackboard.core.progress.Ending;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Report;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import java.util.List;

/**
 * A partition's second row about itself, with what changes too seldom for {@link Meta}.
 *
 * @param parkedBefore its failed tasks when it left the last version
 * @param joint whether the present run is a joint one
 * @param crossing the balance of its chunks to and from other tiers, but for the deferred ones
 * @param deferred the balance of those
 * @param deferredStage the lowest stage for which it has deferred a tuple in the present one
 * @param dues what it reports of its deferred chunks
 * @param laterTiers the phases of the tiers after the first; empty but at the coordinator
 * @param endings likewise
 */
public record TierMeta(
    long parkedBefore,
    boolean joint,
    Balance crossing,
    Balance deferred,
    int deferredStage,
    List<Due> dues,
    List<Tier> laterTiers,
    List<Ending> endings) {
  /** A later tier's {@link Phase} as it is stored. */
  record Tier(Meta.Place place, boolean joint) {
    Tier(Phase phase) {
      this(new Meta.Place(phase), phase.joint());
    }

    Phase phase() {
      return place.phase(joint);
    }
  }

  private static final Codec<TierMeta> CODEC = Codec.of(TierMeta.class);
  private static final long ROW = 1;

  static TierMeta of(Store store) {
    byte[] bytes = store.get(Trees.META, 0, 0, ROW);
    return bytes == null
        ? new TierMeta(
            0, false, Balance.ZERO, Balance.ZERO, Report.NO_STAGE, List.of(), List.of(), List.of())
        : CODEC.decode(bytes);
  }

  /**
   * Whether a state between runs still shows the last one. Only a new program can have changed it,
   * by parking the tuples that it cannot read or by regrouping a bag.
   */
  public static boolean isAsRunLeftIt(Store store, Phase phase) {
    return isAsRunLeftIt(store, phase, of(store).parkedBefore, Tuples.parkedCount(store));
  }

  static boolean isAsRunLeftIt(Store store, Phase phase, long parkedBefore, long parked) {
    return parkedBefore == parked && Regrouped.of(store).version() != phase.version();
  }

  void save(Store store) {
    store.put(Trees.META, 0, 0, ROW, CODEC.encode(this));
  }
}
