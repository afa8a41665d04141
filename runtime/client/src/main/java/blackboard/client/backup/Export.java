package blackboard.client.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.context.ClientContext;
import blackboard.client.context.KeepAlive;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatChange;
import blackboard.wire.space.Content;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads all that a space holds of some types, from several partitions at a time. The reader gets
 * each partition's pages in order, on the client's background threads.
 */
public final class Export<T> {
  private static final int READERS = 8;
  private static final long UNPIN_TIMEOUT_MILLIS = 1000;

  public interface Reader<T> {
    void read(int partition, List<T> page);
  }

  private record Page<T>(List<T> contents, Optional<Content.Cursor> next) {
    static Page<Content> of(Reply.Exported reply) {
      return new Page<>(reply.contents(), reply.next());
    }
  }

  private interface Pages<T>
      extends BiFunction<Integer, Optional<Content.Cursor>, CompletableFuture<Page<T>>> {}

  private final OpenSpace open;
  private final Pages<T> pages;
  private final Reader<T> reader;
  private final AtomicInteger nextPartition = new AtomicInteger();
  private volatile boolean over;

  private Export(OpenSpace open, Pages<T> pages, Reader<T> reader) {
    this.open = open;
    this.pages = pages;
    this.reader = reader;
  }

  /** Keeps a version for as long as a job runs. If it is gone already, the job does not start. */
  public static <T> CompletableFuture<T> pinning(
      OpenSpace open, long version, Supplier<CompletableFuture<T>> job) {
    ClientContext client = open.client;
    int count = open.partitions.count;
    return client.onLoop(() -> {
      long holder = client.random.nextLong();
      Supplier<CompletableFuture<?>> pin =
          () ->
              open.reads.pin(
                  version,
                  holder,
                  0,
                  count,
                  Timings.READER_PAUSE_MILLIS,
                  client.settings.timeoutMillis());
      CompletableFuture<T> result =
          pin.get().thenCompose(_ -> KeepAlive.during(client, Timings.REPIN_MILLIS, pin, job));
      return Futures.ended(List.of(result))
          .thenCompose(_ ->
              client.onLoop(
                  () -> open.reads.pin(version, holder, 0, count, 0, UNPIN_TIMEOUT_MILLIS)))
          .handle((_, _) -> true)
          .thenCompose(_ -> result);
    });
  }

  public static CompletableFuture<?> ofSnapshot(
      OpenSpace open, long version, List<Integer> types, Reader<Content> reader) {
    long millis = open.client.settings.timeoutMillis();
    Pages<Content> pages =
        (partition, after) ->
            open.partitions
                .read(
                    partition,
                    new Request.Export(version, types, after),
                    Reply.Exported.class,
                    millis)
                .thenApply(Page::of);
    return new Export<>(open, pages, reader).run();
  }

  public static CompletableFuture<?> ofDoubts(
      OpenSpace open, long version, Reader<Content> reader) {
    long millis = open.client.settings.timeoutMillis();
    var underWay = new TakesUnderWay(open.partitions);
    boolean asks = open.client.level().has(FormatChange.FATES_OF_TAKES);
    Pages<Content> pages =
        (partition, after) ->
            open.partitions
                .read(
                    partition,
                    new Request.ExportDoubts(version, after),
                    Reply.Exported.class,
                    millis)
                .thenCompose(page ->
                    asks
                        ? underWay
                            .withoutDelivered(partition, page.contents())
                            .thenApply(left -> new Page<>(left, page.next()))
                        : completedFuture(Page.of(page)));
    return new Export<>(open, pages, reader).run();
  }

  public static CompletableFuture<?> ofMemos(OpenSpace open, long version, Reader<Memo> reader) {
    long millis = open.client.settings.timeoutMillis();
    Pages<Memo> pages =
        (partition, after) ->
            open.partitions
                .read(partition, new Request.ExportMemos(version, after), Reply.Memos.class, millis)
                .thenApply(reply -> new Page<>(reply.memos(), reply.next()));
    return new Export<>(open, pages, reader).run();
  }

  /** Reads a space that is held at a revision, perhaps without what a version had too. */
  public static CompletableFuture<?> ofHeld(
      OpenSpace open, int revision, long since, List<Integer> types, Reader<Content> reader) {
    long millis = open.client.settings.timeoutMillis();
    Pages<Content> pages =
        (partition, after) ->
            open.partitions
                .ask(
                    partition,
                    new Request.ExportHeld(revision, since, types, after),
                    Reply.Exported.class,
                    0,
                    millis)
                .thenApply(Page::of);
    return new Export<>(open, pages, reader).run();
  }

  private CompletableFuture<?> run() {
    return Futures.all(Stream.generate(this::readNextPartition).limit(READERS).toList())
        .whenComplete((_, _) -> over = true);
  }

  private CompletableFuture<Boolean> readNextPartition() {
    int partition = nextPartition.getAndIncrement();
    return partition < open.partitions.count
        ? read(partition, Optional.empty())
        : completedFuture(true);
  }

  private CompletableFuture<Boolean> read(int partition, Optional<Content.Cursor> after) {
    return open.client
        .onLoop(() -> pages.apply(partition, after))
        .thenComposeAsync(
            page -> {
              if (over) return completedFuture(false);
              if (!page.contents().isEmpty()) reader.read(partition, page.contents());
              return page.next().isPresent() ? read(partition, page.next()) : readNextPartition();
            },
            open.client.background);
  }
}
