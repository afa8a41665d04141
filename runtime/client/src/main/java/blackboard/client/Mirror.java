package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cache of some tables in this process that follows a space from version to version.
 *
 * <p>Each {@link MirrorView} shows exactly one version. Before a newer view is published, the
 * cached keys that changed are fetched again, as patches, so readers seldom wait for the cluster.
 * While the cluster cannot make a new version the last view stays, and any replica serves its
 * misses.
 *
 * <p>It has no thread, clock or randomness but its client's, so the simulator runs it as it is.
 */
public final class Mirror implements AutoCloseable {
  private static final Duration POLL = Duration.ofSeconds(1);

  /**
   * A free-running space makes a version only when somebody asks, which a mirror does this often.
   */
  private static final Duration FREE_RUNNING_PACE = Duration.ofMillis(100);

  /** How long a step may wait for one partition before it is given up. */
  private static final long STEP_MILLIS = 3000;

  /** Long, since in an outage the old view with its rows serves better than a new one without. */
  private static final long REFETCH_MILLIS = 600_000;

  private static final long PIN_MILLIS = 15_000;
  private static final long RETRY_MILLIS = 20;

  /** A coarse clock for the order of eviction, which costs a hit less than a real one. */
  volatile int second;

  final AsyncSpace space;
  final MirrorTable[] tables;
  private final OpenSpace open;
  final long maxBytes;
  private final long holder;
  private final long startNanos;
  private final Deadlines deadlines;
  private final Executor waking;
  private final AtomicBoolean evicting = new AtomicBoolean();
  private final AtomicReference<@Nullable CompletableFuture<Reply.Version>> nextFresh =
      new AtomicReference<>();
  private final TreeMap<Long, List<CompletableFuture<MirrorView>>> waiters = new TreeMap<>();
  private volatile @Nullable MirrorView latest;
  private volatile @Nullable Refused ended;
  private volatile String trouble = "";
  private int steps;

  /** On the loop thread. */
  private Mirror(
      AsyncSpace space, long maxBytes, List<Class<? extends Record>> classes, Executor waking) {
    this.space = space;
    this.open = space.open;
    this.maxBytes = maxBytes;
    this.waking = waking;
    this.holder = open.client.random.nextLong();
    this.startNanos = open.client.network.nanos();
    this.deadlines = new Deadlines(open.client.network);
    Types types = space.types();
    this.tables =
        classes.stream()
            .map(type -> new MirrorTable(this, open, types.bind(type)))
            .toArray(MirrorTable[]::new);
  }

  static Mirror start(AsyncSpace space, long maxBytes, List<Class<? extends Record>> classes) {
    return Futures.await(open(space, maxBytes, classes, ForkJoinPool.commonPool()));
  }

  /**
   * As {@link Space#mirror}, without blocking.
   *
   * @param waking completes the futures of those who wait for a view
   */
  public static CompletableFuture<Mirror> open(
      AsyncSpace space, long maxBytes, List<Class<? extends Record>> tables, Executor waking) {
    return space.open.client.onLoop(() -> new Mirror(space, maxBytes, tables, waking).begin());
  }

  private CompletableFuture<Mirror> begin() {
    return space
        .latestVersion(0, Duration.ZERO)
        .thenCompose(first -> first.version() < 0 ? space.freshVersion() : completedFuture(first))
        .thenApply(first -> {
          latest = new MirrorView(this, first, epochs(first.version()));
          follow();
          return this;
        });
  }

  private MirrorTable.Epoch[] epochs(long version) {
    return Arrays.stream(tables)
        .map(_ -> new MirrorTable.Epoch(version))
        .toArray(MirrorTable.Epoch[]::new);
  }

  /**
   * The newest view, at once.
   *
   * @throws Refused once the mirror is closed, or with {@code NOT_FOUND} once its space is dropped
   */
  public MirrorView latest() {
    Refused why = ended;
    if (why != null) throw new Refused(why.reason(), why.getMessage());
    return Objects.requireNonNull(latest);
  }

  /** A view that covers every write acknowledged before this call. */
  public CompletableFuture<MirrorView> fresh(Duration wait) {
    var result = new CompletableFuture<MirrorView>();
    var setback = new AtomicReference<String>("");
    askUntilDone(result, setback);
    return limited(result, wait, () -> "no fresh version was ready", setback::get);
  }

  /** One request lasts only as long as the space's timeout, and the caller may wait longer. */
  private void askUntilDone(CompletableFuture<MirrorView> waiter, AtomicReference<String> setback) {
    Futures.when(
        freshVersion(),
        fresh -> enlist(fresh.version(), waiter),
        failure -> {
          boolean passing =
              Futures.isRefusal(failure, Reason.UNAVAILABLE)
                  || Futures.isRefusal(failure, Reason.BUSY);
          if (!passing || ended != null) {
            waiter.completeExceptionally(failure);
          } else if (!waiter.isDone()) {
            setback.set(" (" + failure.getMessage() + ")");
            Futures.then(pause(), waiter, _ -> askUntilDone(waiter, setback));
          }
        });
  }

  private CompletableFuture<Boolean> pause() {
    return open.client.onLoop(() -> open.partitions.pause(RETRY_MILLIS));
  }

  /** Callers share a request for as long as it has not been sent. */
  private CompletableFuture<Reply.Version> freshVersion() {
    var mine = new CompletableFuture<Reply.Version>();
    CompletableFuture<Reply.Version> unsent = nextFresh.compareAndExchange(null, mine);
    if (unsent != null) return unsent;
    Futures.pipe(
        open.client.onLoop(() -> {
          nextFresh.set(null);
          return open.reads.fresh(space.timeoutMillis);
        }),
        mine);
    return mine;
  }

  /** A view of this version or a later one. */
  public CompletableFuture<MirrorView> atLeast(long version, Duration wait) {
    var result = new CompletableFuture<MirrorView>();
    enlist(version, result);
    return result.isDone()
        ? result
        : limited(result, wait, () -> "version " + version + " was not ready", () -> "");
  }

  private CompletableFuture<MirrorView> limited(
      CompletableFuture<MirrorView> view,
      Duration wait,
      Supplier<String> what,
      Supplier<String> setback) {
    long millis = AsyncSpace.millis(wait);
    Runnable refuse =
        () ->
            view.completeExceptionally(
                new Refused(
                    Reason.UNAVAILABLE,
                    "%s within %d ms; the last is %d%s"
                        .formatted(
                            what.get(),
                            millis,
                            Objects.requireNonNull(latest).version(),
                            trouble.isEmpty() ? setback.get() : trouble)));
    deadlines.limit(view, millis, () -> waking.execute(refuse));
    return view;
  }

  private void enlist(long version, CompletableFuture<MirrorView> waiter) {
    if (Objects.requireNonNull(latest).version() < version) {
      synchronized (waiters) {
        if (ended == null && Objects.requireNonNull(latest).version() < version) {
          waiters.computeIfAbsent(version, _ -> new ArrayList<>()).add(waiter);
          return;
        }
      }
    }
    Futures.pipe(Futures.guarded(() -> completedFuture(latest())), waiter);
  }

  /** Roughly the heap that the cached rows take. */
  public long sizeBytes() {
    long bytes = 0;
    for (MirrorTable table : tables) bytes += table.weightBytes();
    return bytes;
  }

  boolean isCrowded() {
    return sizeBytes() > maxBytes / 4 * 3;
  }

  /** Takes one step, and then the next, until the mirror ends. */
  private void follow() {
    if (ended != null) return;
    second = (int) ((open.client.network.nanos() - startNanos) / 1_000_000_000);
    MirrorView view = Objects.requireNonNull(latest);
    Futures.when(
        Futures.guarded(() -> after(view.version()))
            .thenCompose(newest ->
                newest.version() > view.version() ? step(view, newest) : completedFuture(view))
            .thenAcceptAsync(this::publish, open.client.background),
        _ -> follow(),
        this::stumble);
  }

  private void publish(MirrorView view) {
    latest = view;
    trouble = "";
    release();
  }

  private void stumble(Throwable failure) {
    if (open.client.isClosed()) {
      close();
    } else if (failure instanceof Refused refused && refused.reason() == Reason.NOT_FOUND) {
      end(refused);
    } else if (failure instanceof BlackboardException) {
      trouble = " (" + failure.getMessage() + ")";
      release();
      Futures.when(pause(), _ -> follow(), this::stumble);
    } else {
      // Readers must not go on with a view that has silently stopped following.
      end(new Refused(Reason.UNAVAILABLE, "the mirror failed: " + failure));
    }
  }

  private CompletableFuture<Reply.Version> after(long version) {
    AsyncSpace brief = space.within(Duration.ofMillis(STEP_MILLIS));
    if (space.schema().inRuns()) return brief.latestVersion(version + 1, POLL);
    return brief
        .latestVersion(version + 1, FREE_RUNNING_PACE)
        .thenCompose(
            newest -> newest.version() > version ? completedFuture(newest) : brief.freshVersion());
  }

  private void release() {
    List<CompletableFuture<MirrorView>> ready = new ArrayList<>();
    synchronized (waiters) {
      var due =
          waiters.headMap(
              ended == null ? Objects.requireNonNull(latest).version() : Long.MAX_VALUE, true);
      due.values().forEach(ready::addAll);
      due.clear();
      waiters.values().removeIf(some -> some.removeIf(CompletableFuture::isDone) && some.isEmpty());
    }
    // What the waiters go on to do must not delay the next view.
    for (CompletableFuture<MirrorView> waiter : ready) {
      var _ = waiter.completeAsync(this::latest, waking);
    }
  }

  private CompletableFuture<MirrorView> step(MirrorView old, Reply.Version next) {
    // Two holders take turns, so that both ends of this step stay pinned.
    var pin = new Request.Pin(next.version(), holder + steps % 2, PIN_MILLIS);
    var _ =
        open.client.onLoop(() ->
            open.partitions.onAll(p -> open.partitions.read(p, pin, Reply.class, STEP_MILLIS)));
    return Futures.all(
            Arrays.stream(tables)
                .map(table -> changes(table, old.version(), next.version()))
                .toList())
        .thenComposeAsync(changes -> advance(old, next, changes), open.client.background);
  }

  private CompletableFuture<MirrorView> advance(
      MirrorView old, Reply.Version next, List<MirrorTable.Changes> changes) {
    steps++;
    MirrorTable.Epoch[] epochs = epochs(next.version());
    List<CompletableFuture<Boolean>> warming = new ArrayList<>();
    for (int i = 0; i < tables.length; i++) {
      warming.add(tables[i].advance(old.epochs[i], epochs[i], changes.get(i), REFETCH_MILLIS));
    }
    // A key that could not be fetched is only a miss in the new view.
    return Futures.ended(warming).thenApply(_ -> new MirrorView(this, next, epochs));
  }

  private CompletableFuture<MirrorTable.Changes> changes(
      MirrorTable table, long since, long version) {
    var request = new Request.Changes(version, since, table.binding.type().id());
    IntFunction<CompletableFuture<Optional<Reply.Changed>>> ask =
        partition ->
            open.partitions
                .read(partition, request, Reply.Changed.class, STEP_MILLIS)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure ->
                    Futures.isRefusal(failure, Reason.EXPIRED)
                        ? completedFuture(Optional.empty())
                        : failedFuture(failure));
    return open.client
        .onLoop(() -> open.partitions.onAll(ask))
        .thenApplyAsync(
            replies -> {
              var changes = new MirrorTable.Changes(new HashSet<>(), new BitSet());
              for (int p = 0; p < replies.size(); p++) {
                changes.unknown().set(p, replies.get(p).isEmpty());
                replies.get(p).ifPresent(reply -> changes.keys().addAll(reply.keys()));
              }
              return changes;
            },
            open.client.background);
  }

  /**
   * Past the bound, evicts the rows read longest ago, and a tenth more so as not to do it again at
   * once.
   */
  void keepWithinBound() {
    while (sizeBytes() > maxBytes && evicting.compareAndSet(false, true)) {
      try {
        var bytesBySecond = new TreeMap<Integer, Long>();
        for (MirrorTable table : tables) table.tally(bytesBySecond);
        long excess = sizeBytes() - maxBytes / 10 * 9;
        int cutoff = second;
        long older = 0;
        for (var entry : bytesBySecond.entrySet()) {
          cutoff = entry.getKey();
          older += entry.getValue();
          if (older >= excess) break;
        }
        for (MirrorTable table : tables) excess -= table.evictThrough(cutoff - 1, excess);
        for (MirrorTable table : tables) excess -= table.evictThrough(cutoff, excess);
      } finally {
        evicting.set(false);
      }
    }
  }

  @Override
  public void close() {
    end(new Refused(Reason.UNAVAILABLE, "the mirror is closed"));
  }

  private void end(Refused why) {
    if (ended == null) ended = why;
    release();
  }
}
