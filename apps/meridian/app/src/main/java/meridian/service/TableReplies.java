package meridian.service;

import blackboard.client.MirrorView;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.index.RoadIndex;
import meridian.reply.TableText;

/**
 * Works out tables and sends them. A large one goes out in pieces as its client reads them, from
 * threads that do nothing else, so it holds up neither lookups nor writes nor small tables.
 */
final class TableReplies {
  static final int MAX_SIDE = 5000;

  /** A table of up to this many trips takes a few megabytes, and is sent whole. */
  private static final int MOST_TRIPS_AT_ONCE = 250_000;

  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  /** Each keeps its memory for as long as its client reads, and other replies need some too. */
  private static final int MOST_LARGE_TABLES =
      Math.clamp(Runtime.getRuntime().maxMemory() / (12 * LongJobs.JOB_BYTES), 1, 32);

  private static final Duration LONGEST_READ = Duration.ofMinutes(10);

  private final SpaceLink car;
  private final Semaphore largeTables = new Semaphore(MOST_LARGE_TABLES);

  /** Tables take turns on these, a piece at a time. Idle ones end, so they need no closing. */
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("large-table").factory());

  TableReplies(SpaceLink car) {
    this.car = car;
    threads.allowCoreThreadTimeOut(true);
  }

  /** For the profile that the call's parameter names. */
  CompletableFuture<Response> send(HttpCall call, long trips, Searchers.Lookup<TableText> table) {
    return car.profiles.on(call, link -> send(link, call, trips, table));
  }

  /** Sends a table of so many trips, all at the one run that the call asks for. */
  CompletableFuture<Response> send(
      SpaceLink link, HttpCall call, long trips, Searchers.Lookup<TableText> table) {
    Function<MirrorView, TableText> begin =
        view -> table.answer(RoadIndex.of(view), view.version());
    return trips <= MOST_TRIPS_AT_ONCE
        ? link.longJob(call, begin.andThen(TableReplies::whole))
        : link.admit(call, () -> link.view(call).thenCompose(view -> stream(call, view, begin)));
  }

  private static Response whole(TableText text) {
    var json = new ByteArrayOutputStream();
    text.forEachRemaining(json::writeBytes);
    return Response.encodedJson(json.toByteArray());
  }

  private CompletableFuture<Response> stream(
      HttpCall call, MirrorView view, Function<MirrorView, TableText> begin) {
    if (!largeTables.tryAcquire()) {
      throw HttpError.busy(
          "this service is sending as many large tables as its heap allows, %d; retry soon"
              .formatted(MOST_LARGE_TABLES));
    }
    var ended = new CompletableFuture<Boolean>();
    var _ = view.keep(ended).thenRun(largeTables::release);
    return call.reserve(LongJobs.JOB_BYTES, LongJobs.PATIENCE)
        .thenApplyAsync(_ -> inPieces(begin.apply(view)), threads)
        .thenApply(reply -> {
          call.hangUpUnlessSentIn(LONGEST_READ);
          call.whenSent(ended::complete);
          return reply;
        })
        .whenComplete((_, failure) -> {
          if (failure != null) {
            ended.complete(false);
          }
        });
  }

  private Response inPieces(TableText text) {
    Supplier<Optional<byte[]>> next =
        () -> text.hasNext() ? Optional.of(text.next()) : Optional.empty();
    return Response.encodedJson(text.next())
        .followedBy(() -> CompletableFuture.supplyAsync(next, threads));
  }
}
