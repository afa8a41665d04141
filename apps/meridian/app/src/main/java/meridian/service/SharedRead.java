package meridian.service;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A blocking read that runs once at a time, however many ask. Those who ask meanwhile share the
 * next, so nobody gets a result that is older than their question.
 */
final class SharedRead<T> {
  private final Supplier<T> read;
  private CompletableFuture<?> lastEnded = CompletableFuture.completedFuture(true);
  private @Nullable CompletableFuture<T> unbegun;

  SharedRead(Supplier<T> read) {
    this.read = read;
  }

  synchronized CompletableFuture<T> next() {
    if (unbegun == null) {
      unbegun = lastEnded.thenApplyAsync(_ -> begin(), Thread::startVirtualThread);
      lastEnded = unbegun.handle((_, _) -> true);
    }
    return unbegun.copy();
  }

  private T begin() {
    synchronized (this) {
      unbegun = null;
    }
    return read.get();
  }
}
