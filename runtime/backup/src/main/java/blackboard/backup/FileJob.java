package blackboard.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Work that waits for a target. */
interface FileJob<T> {
  T run() throws IOException;

  /** The target's failure comes as an {@link UncheckedIOException}. */
  static <T> CompletableFuture<T> on(Executor threads, FileJob<T> job) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return job.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        threads);
  }
}
