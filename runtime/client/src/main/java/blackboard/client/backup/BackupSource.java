package blackboard.client.backup;

import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.OpenSpace;
import blackboard.wire.FormatLevel;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * The parts of one backup, in their order. Its methods may block, and report damage as an {@link
 * java.io.UncheckedIOException}.
 */
public interface BackupSource {
  BackupFile.Head head();

  /** The least level of a cluster that may hold its space. It is known after the head. */
  FormatLevel level();

  /** Whether it can hold idempotency keys and connectors' progress. Known after the head. */
  boolean hasMemos();

  /** Comes after the head. Empty if the backup is too old to say. */
  OptionalInt replicas();

  /** The next part for the space that is being filled, and at last the end. It does not block. */
  CompletableFuture<BackupFile.Part> nextFor(OpenSpace space);

  /** Whether its space was protected. It is asked after the end. */
  default boolean wasProtected(BackupFile.Head head) {
    return head.isProtected();
  }

  /** A hidden space of the caller's own that holds the name. Only level 8 can say so. */
  default OptionalInt replaces() {
    return OptionalInt.empty();
  }

  /** Hears of each part's way to the space, before it is asked for the next. */
  default void sending(CompletableFuture<?> part) {}

  /**
   * Whether it goes on after a failure. If so, a refused call is repeated, and otherwise the hidden
   * space stays, to hold the name until another replaces it.
   */
  default boolean outlasts(Throwable failure) {
    return false;
  }

  /** Hears that a call will be repeated. */
  default void waitsFor(Refused refusal) {}
}
