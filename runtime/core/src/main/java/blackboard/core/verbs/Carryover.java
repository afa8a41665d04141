package blackboard.core.verbs;

import blackboard.core.engine.Context;
import blackboard.core.engine.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Work that must go to an earlier tier, from a run that is not joint. A program without tiers meets
 * such runs if they were open when it came. The work waits in the inbox and asks for a joint run,
 * which admits it first. The runs until then lack it, so they are torn.
 */
public final class Carryover {
  private Carryover() {}

  static void add(Context context, Edit edit) {
    context.store.put(
        Trees.INBOX, 0, Trees.INBOX_CARRYOVER, context.newNumber(), Edit.CODEC.encode(edit));
  }

  public static @Nullable Row first(Store store) {
    return store.firstAt(Trees.INBOX, 0, Trees.INBOX_CARRYOVER, 0);
  }

  public static boolean waits(Store store) {
    return !store.isEmpty(Trees.INBOX) && first(store) != null;
  }
}
