package blackboard.core.engine.tuples;

import blackboard.core.store.Store;

/**
 * The types that clients have written to a partition of a copy that was restored paused. Its runs
 * end without the triggers that the restore brought, but never without a client's.
 */
public final class WrittenWhilePaused {
  private WrittenWhilePaused() {}

  public static void note(Store store, int type) {
    if (!has(store, type)) store.put(Trees.META, Trees.META_WRITTEN_PAUSED, type, 0, new byte[1]);
  }

  public static boolean has(Store store, int type) {
    return store.contains(Trees.META, Trees.META_WRITTEN_PAUSED, type, 0);
  }
}
