package blackboard.core.ledger;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.progress.Phase;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;

/**
 * A space begins a new <i>life</i> whenever one of its partitions has gone back. A partition
 * ignores all mail of another life.
 *
 * @param era the newest of its group's eras that this partition has taken account of
 * @param start the phase in which the life began; until then, this partition's bid for it
 */
public record LifeAfterLoss(long number, long era, Step step, Phase start) {
  /** How far a partition has come into its life. */
  public enum Step {
    /** It has gone back, and must find a number that its lost history has not used. */
    NUMBERING,
    /** It changes nothing until it knows where each of the others stands. */
    COMPARING,
    BEGUN
  }

  private static final Codec<LifeAfterLoss> CODEC = Codec.of(LifeAfterLoss.class);
  private static final LifeAfterLoss FIRST = new LifeAfterLoss(0, 0, Step.BEGUN, Phase.first(0));

  public static LifeAfterLoss of(Store store) {
    byte[] bytes = store.get(Trees.META, Trees.META_LIFE, 0, 0);
    return bytes == null ? FIRST : CODEC.decode(bytes);
  }

  public void save(Store store) {
    store.put(Trees.META, Trees.META_LIFE, 0, 0, CODEC.encode(this));
  }
}
