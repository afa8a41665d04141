package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.progress.Phase;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.program.Schema;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Partition 0's promise to a deploy that it begins only joint runs, until a program without tiers
 * has come. Such a program may emit backwards, which a run that began apart can never allow.
 */
final class Joining {
  /** In case the deploy has died. */
  private static final long LAPSE_MILLIS = 120_000;

  /**
   * @param revision the one that the deploy means to follow
   */
  record Wish(int revision, long endMillis) {}

  private static final Codec<Wish> CODEC = Codec.of(Wish.class);

  private final Context context;
  private @Nullable Wish wish;

  Joining(Context context) {
    this.context = context;
    byte[] stored = context.store.get(Trees.META, Trees.META_JOINING, 0, 0);
    wish = stored == null ? null : CODEC.decode(stored);
  }

  /** Takes a call at the coordinator, which has decided on the given phase for the first tier. */
  Reply join(Request.JoinRuns join, Phase decided) {
    if (join.revision() >= decided.revision()) {
      wish = new Wish(join.revision(), context.clockMillis + LAPSE_MILLIS);
      context.store.put(Trees.META, Trees.META_JOINING, 0, 0, CODEC.encode(wish));
    }
    boolean isNoneApart = decided.joint() || context.table.tiers() == 1;
    return new Reply.Saved(isNoneApart ? -1 : decided.nextRun() - 1);
  }

  boolean isWished() {
    return wish != null;
  }

  /** Drops a wish that has been met or given up. None lapses while a revision is on its way. */
  void review(Phase phase, Schema running, Optional<Loaded> newest) {
    if (wish == null
        || phase.paused()
        || newest.filter(it -> it.spec().revision() <= phase.revision()).isEmpty()) {
      return;
    }
    if (context.clockMillis >= wish.endMillis()
        || (phase.revision() > wish.revision() && running.leavesTiersOut())) {
      wish = null;
      context.store.remove(Trees.META, Trees.META_JOINING, 0, 0);
    }
  }
}
