package blackboard.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.wire.space.Content;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads how a pinned version of a space differs from another, or from nothing. It knows nothing of
 * where the pages go. Any replica may answer for any page, if it has the same states.
 */
final class DifferenceReader {
  /** A version, and by partition which state of it. With no stamps, any state will do. */
  record State(long version, List<Long> stamps) {}

  /**
   * What has been read.
   *
   * @param isIdle whether only time has passed
   */
  record Outcome(List<Long> stamps, boolean isIdle) {}

  private final OpenSpace open;
  private final State wanted;
  private final Optional<State> since;
  private final Executor threads;
  private final Consumer<Point.Page> sink;
  private final AtomicInteger nextPartition = new AtomicInteger();
  private final AtomicLongArray stamps;
  private final AtomicBoolean isIdle = new AtomicBoolean(true);
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  /** The sink gets each partition's pages in order, on these threads, and may block. */
  DifferenceReader(
      OpenSpace open,
      State wanted,
      Optional<State> since,
      Executor threads,
      Consumer<Point.Page> sink) {
    this.open = open;
    this.wanted = wanted;
    this.since = since;
    this.threads = threads;
    this.sink = sink;
    stamps = new AtomicLongArray(open.partitions.count);
  }

  /**
   * Reads so many partitions at a time. Even if it fails, it ends only after the sink's last call.
   */
  CompletableFuture<Outcome> read(int width) {
    List<CompletableFuture<Boolean>> readers =
        Stream.generate(() ->
                readNextPartition()
                    .whenComplete((_, failure) -> hasFailed.compareAndSet(false, failure != null)))
            .limit(width)
            .toList();
    return Futures.ended(readers)
        .thenCompose(_ -> Futures.all(readers))
        .thenApply(_ ->
            new Outcome(
                IntStream.range(0, stamps.length()).mapToObj(stamps::get).toList(), isIdle.get()));
  }

  private CompletableFuture<Boolean> readNextPartition() {
    int partition = nextPartition.getAndIncrement();
    if (partition >= open.partitions.count) return completedFuture(true);
    OptionalLong stamp =
        wanted.stamps.isEmpty()
            ? OptionalLong.empty()
            : OptionalLong.of(wanted.stamps.get(partition));
    return read(partition, stamp, Optional.empty());
  }

  private CompletableFuture<Boolean> read(
      int partition, OptionalLong stamp, Optional<Content.Cursor> from) {
    var request =
        new Request.ExportDifference(
            wanted.version,
            stamp,
            since.map(
                it -> new Request.ExportDifference.Older(it.version, it.stamps.get(partition))),
            from);
    long millis = open.client.settings.timeoutMillis();
    return open.client
        .onLoop(() -> open.partitions.read(partition, request, Reply.Difference.class, millis))
        .thenComposeAsync(
            page -> {
              if (hasFailed.get()) return completedFuture(false);
              stamps.set(partition, page.stamp());
              if (!page.isIdle()) isIdle.set(false);
              if (page.rows().length > 0) sink.accept(new Point.Page(partition, page.rows()));
              return page.next().isPresent()
                  ? read(partition, OptionalLong.of(page.stamp()), page.next())
                  : readNextPartition();
            },
            threads);
  }
}
