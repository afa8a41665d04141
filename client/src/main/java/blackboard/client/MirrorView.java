package blackboard.client;

import blackboard.api.View;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Signatures only, so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class MirrorView {
  private MirrorView() {}

  public long version() {
    throw new UnsupportedOperationException();
  }

  /** The count of parked tasks at this version. */
  public long parked() {
    throw new UnsupportedOperationException();
  }

  /**
   * The row at a key of a table with one row at each; blocks on a miss. Never change what it
   * returns.
   */
  public <R extends Record> @Nullable R get(Class<R> table, long key) {
    throw new UnsupportedOperationException();
  }

  /** The rows at a key; blocks on a miss. */
  public <R extends Record> View<R> at(Class<R> table, long key) {
    throw new UnsupportedOperationException();
  }

  /** Starts to fetch the keys that are missing, in one round trip, without waiting. */
  public void prefetch(Class<? extends Record> table, long... keys) {
    throw new UnsupportedOperationException();
  }

  /**
   * Runs pure code on the calling thread; at its first miss it starts again on a virtual thread,
   * and if the cluster has dropped this version, on a newer view.
   */
  public <T> CompletableFuture<T> compute(Function<MirrorView, T> body) {
    throw new UnsupportedOperationException();
  }
}
