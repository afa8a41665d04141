package blackboard.backup;

import blackboard.backup.Download.Reached;
import blackboard.backup.Tail.Stretch;
import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatLevel;
import blackboard.wire.control.Promotion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The point of its target that a standby has in memory. It moves on only by stretches that have
 * been fetched in full, and waits for none, so it can always be promoted as it is. Its callers take
 * turns.
 */
final class HeldSpace {
  /** Only a listing finds a gap, or that the target is another. It costs more than one read. */
  private static final long LIST_MILLIS = 10_000;

  /** What a look has brought. */
  enum News {
    NONE,
    LATER_POINT,
    /** The operator's word has been met, by the same point or a later one. */
    PROMOTED
  }

  /** A fetch, and the operator's word when it began. */
  private record Fetch(CompletableFuture<Stretch> stretch, Promotion word) {}

  private final ClientContext client;
  private final Tail tail;
  private final Executor files;
  private final Consumer<String> caveats;
  private final List<HeldPartition> partitions = new ArrayList<>();
  private Optional<Reached> reached = Optional.empty();
  private @Nullable Fetch fetch;
  private long listDueMillis = Long.MIN_VALUE;
  private boolean isStranded;
  private String lastSaid = "";

  HeldSpace(ClientContext client, Tail tail, Executor files, Consumer<String> caveats) {
    this.client = client;
    this.tail = tail;
    this.files = files;
    this.caveats = caveats;
  }

  /** Empty until the first download has ended. */
  Optional<Reached> reached() {
    return reached;
  }

  Point point() {
    return reached.orElseThrow().point();
  }

  List<HeldPartition> partitions() {
    return partitions;
  }

  /** Begins a fetch if one is due, and gives its end. */
  Optional<CompletableFuture<?>> fetchFor(Promotion word) {
    if (fetch != null) return Optional.empty();
    long nowMillis = client.network.nanos() / 1_000_000;
    boolean lists = word != Promotion.NONE || nowMillis >= listDueMillis;
    if ((word == Promotion.AS_IT_IS && reached.isPresent()) || (isStranded && !lists)) {
      return Optional.empty();
    }
    if (lists) listDueMillis = nowMillis + LIST_MILLIS;
    Optional<Reached> from = reached;
    FileJob<Stretch> job =
        () ->
            from.isEmpty() ? tail.all() : lists ? tail.catchUp(from.get()) : tail.next(from.get());
    fetch = new Fetch(FileJob.on(files, job), word);
    return Optional.of(Futures.ended(List.of(fetch.stretch)));
  }

  /**
   * Takes what has been fetched. That may take long, but does not wait for the target.
   *
   * @param level that of the standby's cluster
   */
  News moveOn(Promotion word, FormatLevel level) throws IOException {
    News news = fetch != null && fetch.stretch.isDone() ? take(fetch, word, level) : News.NONE;
    return word == Promotion.AS_IT_IS && reached.isPresent() ? News.PROMOTED : news;
  }

  private News take(Fetch done, Promotion word, FormatLevel level) throws IOException {
    if (done.stretch.isCompletedExceptionally()) {
      fetch = null;
      Throwable failure = done.stretch.exceptionNow();
      if (!(failure instanceof UncheckedIOException it)) throw new IllegalStateException(failure);
      return stay(String.valueOf(Objects.requireNonNull(it.getCause()).getMessage()));
    }
    Stretch stretch = done.stretch.resultNow();
    Point next = stretch.end().point();
    if (!level.isAtLeast(next.level())) {
      return stay(
          "the original is at %s; run 'blackboard cluster finalize' in the standby's cluster"
              .formatted(next.level()));
    }
    fetch = null;
    isStranded = false;
    lastSaid = "";
    boolean isLater =
        reached.isEmpty() || next.id() != point().id() || next.number() != point().number();
    try (Spool spool = stretch.spool()) {
      while (partitions.size() < next.spec().partitions()) {
        partitions.add(new HeldPartition(partitions.size()));
      }
      if (isLater) {
        for (HeldPartition partition : partitions) partition.moveTo(next, spool);
      }
    }
    reached = Optional.of(stretch.end());
    if (word != Promotion.NONE && done.word != Promotion.NONE && stretch.isNewest())
      return News.PROMOTED;
    return isLater ? News.LATER_POINT : News.NONE;
  }

  private News stay(String why) {
    isStranded = true;
    say(
        reached.isEmpty()
            ? "the standby has no state yet: " + why
            : "the standby stays at %s: %s".formatted(point().at(), why));
    return News.NONE;
  }

  /** It does not repeat itself. */
  synchronized void say(String setback) {
    if (!setback.equals(lastSaid)) caveats.accept(setback);
    lastSaid = setback;
  }
}
