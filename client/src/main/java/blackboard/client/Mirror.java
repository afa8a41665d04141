package blackboard.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Signatures only, so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class Mirror implements AutoCloseable {
  private Mirror() {}

  /** The newest view, at once. */
  public MirrorView latest() {
    throw new UnsupportedOperationException();
  }

  /** A view that covers every write acknowledged before this call. */
  public CompletableFuture<MirrorView> fresh(Duration wait) {
    throw new UnsupportedOperationException();
  }

  /** A view of this version or a later one. */
  public CompletableFuture<MirrorView> atLeast(long version, Duration wait) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
