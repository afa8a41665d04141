package meridian.service;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.MirrorView;
import blackboard.client.SpaceInfo;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.graph.BadInputException;
import meridian.heap.HeapBudget;
import meridian.transit.network.Live;
import meridian.transit.store.NoRoomException;
import meridian.transit.store.TransitHealth;
import meridian.transit.store.TransitMirror;
import meridian.transit.store.TransitSpace;
import org.jspecify.annotations.Nullable;

/**
 * The service's hold on the timetables' space, which may not exist, and may be dropped and loaded
 * again. One thread follows it from run to run, so a request finds its run ready to search.
 */
final class TransitLink implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final System.Logger LOG = System.getLogger(TransitLink.class.getName());

  /** A run, and the mirror that it came from. */
  record Served(TransitMirror source, Live live, TransitHealth health) {}

  private record Waiter(Predicate<Served> isEnough, CompletableFuture<Served> served) {}

  private final Blackboard cluster;
  private final String name;
  private final HeapBudget heap;
  private final Consumer<String> log;
  private final Thread follower =
      Thread.ofPlatform().daemon().name("follow-timetables").unstarted(this::follow);
  private final Semaphore news = new Semaphore(0);
  private final List<Waiter> waiters = new ArrayList<>();
  private final CompletableFuture<Boolean> firstRound = new CompletableFuture<>();
  private volatile @Nullable Served served;
  private volatile boolean isWanted;
  private volatile boolean isMakingRoom;
  private volatile boolean closed;
  private volatile @Nullable TransitMirror open;
  private volatile Optional<String> refusal = Optional.empty();
  private int lossCount;
  private String trouble = "";

  TransitLink(Blackboard cluster, String mapSpace, HeapBudget heap, Consumer<String> log) {
    this.heap = heap;
    this.cluster = cluster;
    this.name = TransitSpace.beside(mapSpace);
    this.log = log;
  }

  /** Without {@code ahead}, nothing is fetched until a request needs it. */
  void start(boolean ahead, Duration patience) {
    isWanted = ahead;
    follower.start();
    firstRound.completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /** The newest run that is here, if it has a timetable. */
  Optional<Live> latest() {
    return Optional.ofNullable(served).map(Served::live).filter(TransitLink::hasTimetable);
  }

  private static boolean hasTimetable(Live live) {
    return !live.network.parts.isEmpty();
  }

  TransitHealth health() {
    TransitMirror now = open;
    return now == null ? TransitHealth.SOUND : now.health();
  }

  /** Why this service cannot serve timetables that are loaded, if an operator has to mend that. */
  Optional<String> refusal() {
    return refusal;
  }

  long cachedBytes() {
    Served now = served;
    return now == null ? 0 : now.source().sizeBytes();
  }

  /** The run that a request asks for, or a later one. */
  CompletableFuture<Served> at(HttpCall call, Freshness wanted) {
    return await(call, _ -> true, wanted.patience())
        .thenCompose(now -> {
          var source = now.source();
          // It fails once the space is dropped, which the follower may not have seen yet.
          var _ = source.mirror.latest();
          if (wanted.takesAnyRun()) return CompletableFuture.completedFuture(now);
          return wanted
              .awaited(call, source.mirror)
              .thenCompose(view -> {
                long run = wanted.stale() ? wanted.least().orElseThrow() : view.version();
                return await(
                    call, it -> it.source() != source || it.live().run >= run, wanted.patience());
              });
        })
        .thenApply(now -> {
          if (!hasTimetable(now.live())) throw notLoaded();
          now.health().requireSound(name);
          return now;
        });
  }

  /** A run that has every load which has returned. It waits for no run to end. */
  CompletableFuture<Served> atLastFinished(HttpCall call, Duration patience) {
    return await(call, _ -> true, patience)
        .thenCompose(now -> now.source().space.async().latestVersion(0, Duration.ZERO))
        .thenCompose(
            last -> at(call, new Freshness(true, OptionalLong.of(last.version()), patience)));
  }

  private HttpError notLoaded() {
    return new HttpError(
        503, "not_loaded", "no timetable is loaded yet; run 'meridian load --gtfs FEED.zip'");
  }

  private CompletableFuture<Served> await(
      HttpCall call, Predicate<Served> isEnough, Duration wait) {
    var result = new CompletableFuture<Served>();
    synchronized (waiters) {
      Served now = served;
      if (now != null && isEnough.test(now)) return CompletableFuture.completedFuture(now);
      waiters.add(new Waiter(isEnough, result));
    }
    isWanted = true;
    news.release();
    return call.whileConnected(result.orTimeout(wait.toMillis(), TimeUnit.MILLISECONDS))
        .exceptionally(failure -> {
          throw failure instanceof TimeoutException
              ? HttpError.unavailable(
                  "the timetables were not ready within " + wait.toMillis() + " ms")
              : new CompletionException(failure);
        });
  }

  private void follow() {
    try {
      while (!closed) {
        news.drainPermits();
        if (isWanted) step();
        firstRound.complete(true);
        var _ = news.tryAcquire(POLL.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      // Closed.
    } finally {
      forget();
    }
  }

  private void step() {
    List<Waiter> early;
    synchronized (waiters) {
      waiters.removeIf(it -> it.served().isDone());
      early = List.copyOf(waiters);
    }
    try {
      TransitMirror now = reopened(open == null && !early.isEmpty());
      if (now == null) {
        answer(early, notLoaded());
      } else if (isBehind(now)) {
        publish(new Served(now, now.newest(), now.health()));
        trouble = "";
      }
      refusal = Optional.empty();
    } catch (BlackboardException | CompletionException e) {
      report(e);
      if (served == null) answer(early, e);
    } catch (NoRoomException e) {
      report(e);
      refusal = Optional.of(trouble);
      answer(early, HttpError.unavailable(String.valueOf(e.getMessage())));
    } catch (BadInputException e) {
      report(e);
      served = null;
      answer(early, HttpError.unavailable(e.reason()));
    } catch (RuntimeException e) {
      if (!closed) LOG.log(System.Logger.Level.ERROR, "following the timetables failed", e);
      forget();
      answer(early, e);
    } finally {
      isMakingRoom = false;
    }
  }

  private void withdraw() {
    isMakingRoom = true;
    served = null;
  }

  /** Whether requests wait for a run that has no room beside the last. */
  boolean isMakingRoom() {
    return isMakingRoom;
  }

  private boolean isBehind(TransitMirror source) {
    Served last = served;
    return last == null || last.live().run < source.mirror.latest().version();
  }

  private void report(RuntimeException problem) {
    String text = "timetables: " + problem.getMessage();
    if (!closed && !text.equals(trouble)) log.accept(text);
    trouble = text;
    if (SpaceLink.needsOperator(problem)) refusal = Optional.of(text);
  }

  /** The road's link keeps the client's map of the cluster fresh, so this seldom has to ask. */
  private @Nullable TransitMirror reopened(boolean asks) {
    Optional<SpaceInfo> spec =
        asks
            ? cluster.find(name)
            : cluster.client().map().join().space(name).map(it -> SpaceInfo.of(it.spec()));
    TransitMirror old = open;
    if (old != null
        && (spec.isEmpty()
            || spec.get().id() != old.space.spec().id()
            || losses(old) != lossCount)) {
      forget();
    }
    if (open == null && spec.isPresent()) {
      var fresh = new TransitMirror(cluster, spec.get(), heap, this::withdraw);
      open = fresh;
      lossCount = losses(fresh);
      fresh.mirror.beforeEachView(_ -> news.release());
    }
    return open;
  }

  private static int losses(TransitMirror source) {
    MirrorView latest = source.mirror.latest();
    return latest.space().lossesBefore(latest.version());
  }

  private void publish(Served now) {
    List<Waiter> due = new ArrayList<>();
    synchronized (waiters) {
      served = now;
      waiters.removeIf(it -> it.isEnough().test(now) && due.add(it));
    }
    due.forEach(it -> it.served().complete(now));
  }

  private void answer(List<Waiter> some, RuntimeException failure) {
    some.forEach(it -> it.served().completeExceptionally(failure));
    synchronized (waiters) {
      waiters.removeIf(it -> it.served().isDone());
    }
  }

  private void forget() {
    TransitMirror old = open;
    open = null;
    served = null;
    if (old != null) old.close();
  }

  @Override
  public void close() {
    closed = true;
    follower.interrupt();
  }
}
