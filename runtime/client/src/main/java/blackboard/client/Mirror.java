package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.CallContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.mirror.FetchLine;
import blackboard.client.mirror.Lane;
import blackboard.client.mirror.LateRows;
import blackboard.client.mirror.SharedWaits;
import blackboard.client.mirror.Stride;
import blackboard.client.transport.Deadlines;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Types;
import blackboard.net.TimelineFile;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cache of some tables in this process that follows a space from version to version.
 *
 * <p>Each {@link MirrorView} shows exactly one version. The partitions push each version's patches
 * to the cached keys, and its view is published once they are all in and it is announced. While the
 * cluster cannot make a new version the last view stays, and any replica serves its misses.
 *
 * <p>It has no thread, clock or randomness but its client's, so the simulator runs it as it is.
 */
public final class Mirror implements AutoCloseable {
  private static final Duration POLL = Duration.ofSeconds(1);

  /** A cluster that answers no poll for so long may announce nothing more. */
  private static final Duration SILENCE = POLL.multipliedBy(2);

  /**
   * A free-running space makes a version only when somebody asks, which a mirror does this often.
   */
  private static final Duration FREE_RUNNING_PACE = Duration.ofMillis(100);

  /** How long a key that is held in passing stays unread. */
  private static final int GUEST_SECONDS = 10;

  private static final int ROOMY_TICK_SECONDS = 30;
  private static final long RETRY_MILLIS = 20;

  /** A coarse clock for the order of eviction, which costs a hit less than a real one. */
  volatile int second;

  /**
   * The clock for reads through digests. To mark a digest's rows as read costs several waits for
   * memory, so this one moves seldom while nothing is about to be evicted.
   */
  volatile int digestSecond;

  final AsyncSpace space;
  final MirrorTable[] tables;
  private final OpenSpace open;
  volatile long maxBytes;
  final LateRows lateRows = new LateRows();
  private final long startNanos;
  private final Deadlines deadlines;
  private final Executor waking;
  private final SharedWaits<MirrorView> freshWaits;
  private final AtomicBoolean stepping = new AtomicBoolean();
  private final AtomicBoolean evicting = new AtomicBoolean();
  private final AtomicReference<@Nullable CompletableFuture<Reply.Version>> nextFresh =
      new AtomicReference<>();
  private final TreeMap<Long, List<CompletableFuture<MirrorView>>> waiters = new TreeMap<>();
  private volatile @Nullable MirrorView latest;
  private volatile @Nullable Refused ended;
  private final OldViews oldViews;
  private final HiddenTables hidden;
  private final Object publishing = new Object();
  private Consumer<MirrorView> viewListener = _ -> {};
  private volatile BiPredicate<Class<?>, Long> passing = (_, _) -> false;
  private volatile BiPredicate<Class<?>, Long> unwanted = (_, _) -> false;
  private volatile BiFunction<Class<?>, Long, Optional<Lane>> lanes = (_, _) -> Optional.empty();
  private final Map<Lane, FetchLine> lines = new EnumMap<>(Lane.class);
  private final FetchLine.RoundTrip roundTrip = new FetchLine.RoundTrip();
  private volatile boolean hasEvicted;
  private volatile String trouble = "";
  private volatile Reply.Version announced = new Reply.Version(-1, 0);
  private volatile long announcedMillis;
  private volatile @Nullable Following following;
  private volatile DigestCache[] shelves = {};
  private final AtomicLong digestBytes = new AtomicLong();

  /** On the loop thread. */
  private Mirror(AsyncSpace space, long maxBytes, List<Types.Binding> bindings, Executor waking) {
    // A goal would keep it at one version.
    this.space = new AsyncSpace(space.context.withoutGoal());
    this.open = space.open;
    this.maxBytes = maxBytes;
    this.waking = job -> wake(waking, job);
    for (Lane lane : Lane.values()) {
      BooleanSupplier mustYield =
          () -> lane != Lane.CATCHING_UP && line(Lane.CATCHING_UP).isHardAtWork();
      lines.put(lane, new FetchLine(open.client.network, lane.manners, roundTrip, mustYield));
    }
    this.oldViews = new OldViews(() -> this.maxBytes / 3);
    this.startNanos = open.client.network.nanos();
    this.deadlines = new Deadlines(open.client.network);
    this.freshWaits = new SharedWaits<>(this::awaitFresh, this::pause, open.client.network::nanos);
    this.tables =
        IntStream.range(0, bindings.size())
            .mapToObj(i -> new MirrorTable(this, i, open, bindings.get(i)))
            .toArray(MirrorTable[]::new);
    hidden = new HiddenTables(open, tables, space.types().spec.revision());
  }

  /** One job may end the waits of many, so it runs even if the user's executor is full or shut. */
  private void wake(Executor executor, Runnable job) {
    try {
      executor.execute(job);
    } catch (RuntimeException _) {
      try {
        open.client.background.execute(job);
      } catch (RejectedExecutionException _) {
        job.run();
      }
    }
  }

  static Mirror start(AsyncSpace space, long maxBytes, List<Class<? extends Record>> classes) {
    return Futures.await(open(space, maxBytes, classes, ForkJoinPool.commonPool()));
  }

  /**
   * As {@link Space#mirror}, without blocking.
   *
   * @param waking completes the futures of those who wait for a view; if it rejects one, the
   *     client's own threads do
   */
  public static CompletableFuture<Mirror> open(
      AsyncSpace space, long maxBytes, List<Class<? extends Record>> tables, Executor waking) {
    List<Class<? extends Record>> distinct = tables.stream().distinct().toList();
    return space.typing.typed(types -> {
      // A subscription names the tables in order, up to the first that the space lacks.
      List<Types.Binding> bindings =
          distinct.stream()
              .sorted(Comparator.comparing(table -> types.deployedId(table) < 0))
              .map(types::bindAhead)
              .toList();
      return space.open.client.onLoop(() -> new Mirror(space, maxBytes, bindings, waking).begin());
    });
  }

  private CompletableFuture<Mirror> begin() {
    long askedMillis = open.partitions.millis();
    return space
        .latestVersion(0, Duration.ZERO)
        .whenComplete((_, _) -> roundTrip.note(askedMillis, open.partitions.millis() - askedMillis))
        .thenCompose(this::firstVersion)
        .thenCompose(first ->
            open.client.onLoop(() -> {
              latest = new MirrorView(this, first, epochs(first.version()));
              announced = first;
              announcedMillis = open.partitions.millis();
              following = new Following(this, first.version());
              following().start();
              listen();
              return completedFuture(this);
            }));
  }

  /**
   * A free-running space's last version may be of any age, and gone since a restart. It serves only
   * while no new one can be made.
   */
  private CompletableFuture<Reply.Version> firstVersion(Reply.Version last) {
    if (last.version() < 0) return space.freshVersion();
    if (space.schema().inRuns()) return completedFuture(last);
    long millis = Math.min(space.timeoutMillis, Following.STEP_MILLIS);
    return space.within(Duration.ofMillis(millis)).freshVersion().exceptionally(_ -> last);
  }

  MirrorTable.Epoch[] epochs(long version) {
    return Arrays.stream(tables)
        .map(_ -> new MirrorTable.Epoch(version))
        .toArray(MirrorTable.Epoch[]::new);
  }

  /**
   * The newest view, at once.
   *
   * @throws Refused once the mirror is closed, while another cluster stands in the place of its
   *     own, or with {@code NOT_FOUND} once its space is dropped
   */
  public MirrorView latest() {
    Refused why = ended;
    if (why != null) throw why.copy();
    if (open.client.isDisplaced()) {
      throw new Refused(
          Reason.UNAVAILABLE,
          "another cluster has taken the place of this one; to use it, restart or connect again");
    }
    return Objects.requireNonNull(latest);
  }

  /**
   * Shows a listener the newest view, and from now on each later one before anybody else sees it.
   * The listener must be quick, and replaces any earlier one. If it throws, the mirror ends.
   */
  public void beforeEachView(Consumer<MirrorView> listener) {
    synchronized (publishing) {
      listener.accept(latest());
      viewListener = listener;
    }
  }

  /**
   * From now on a view keeps the rows that have changed since only for this long after the next is
   * published, or while it is {@link MirrorView#hold held} and all such rows take under a third of
   * the cache's size. Later reads of them are misses, and what old views fetch takes at most a
   * sixth more. Where many rows change and views are used briefly, this spares the collector most
   * of its work.
   */
  public void releaseViewsAfter(Duration grace) {
    oldViews.releaseAfter(grace);
    lateRows.limitTo(Math.ceilDiv(maxBytes, 6));
  }

  /** Changes the bound on its size, for a process that divides its memory among mirrors. */
  @Internal
  public void resize(long bytes) {
    maxBytes = bytes;
    lateRows.limitTo(Math.ceilDiv(bytes, 6));
    open.client.background.execute(this::keepWithinBound);
  }

  /**
   * Names, by table and integer key, the rows to hold only in passing from now on. They take at
   * most a sixth of the cache, give way to all others, and go after ten seconds unread. No view
   * waits for them: one whose change was not pushed is a miss in the next.
   */
  public void holdInPassing(BiPredicate<Class<?>, Long> keys) {
    passing = keys;
  }

  /** Names the keys whose misses must not hold up the pushes, with the lane in which each waits. */
  @Internal
  public void fetchInLanes(BiFunction<Class<?>, Long, Optional<Lane>> keys) {
    lanes = keys;
  }

  @Nullable Lane laneOf(Class<?> table, Key key, boolean insists) {
    return lanes.apply(table, key.high()).map(it -> insists ? Lane.INSISTING : it).orElse(null);
  }

  FetchLine line(Lane lane) {
    return Objects.requireNonNull(lines.get(lane));
  }

  boolean areLanesCrowded() {
    return lines.values().stream().anyMatch(FetchLine::isCrowded);
  }

  /** With these, all rows take a third more than the bound, as they may while views are held. */
  AtomicLong roomForReplacedRows() {
    return new AtomicLong(maxBytes / 3 + Math.clamp(maxBytes - sizeBytes(), 0, Long.MAX_VALUE / 2));
  }

  /**
   * Names the keys that are dropped from now on, instead of being fetched again, when their changes
   * are too many to be pushed. The next view then does not wait for them.
   */
  public void skipRefetching(BiPredicate<Class<?>, Long> keys) {
    unwanted = keys;
  }

  /**
   * From now on only the partitions of which it holds rows push to it, and its views wait for no
   * others. That is for a mirror of a small part of a large space. It may then skip a version that
   * is announced just before another, and in an outage a miss in one of the other partitions needs
   * a replica that has the view's version.
   */
  public void followOnlyHeldPartitions() {
    following().leaveIdlePartitions();
  }

  /** How many of the space's partitions push their changes to it. */
  public int followedPartitionCount() {
    return following().followedCount();
  }

  boolean refetches(Class<?> table, Key key) {
    return !unwanted.test(table, key.high());
  }

  boolean isGuest(Class<?> table, Key key) {
    return passing.test(table, key.high());
  }

  /** A view that covers every write acknowledged before this call. */
  public CompletableFuture<MirrorView> fresh(Duration wait) {
    return fresh(wait, waking);
  }

  /**
   * The same, completed by the given executor. Work that it does at once holds up other callers. If
   * it rejects the task, the future fails with its exception.
   */
  public CompletableFuture<MirrorView> fresh(Duration wait, Executor completing) {
    return freshWaits.await(wait, completing);
  }

  private CompletableFuture<MirrorView> awaitFresh(Duration wait) {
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
            Futures.then(pause(RETRY_MILLIS), waiter, _ -> askUntilDone(waiter, setback));
          }
        });
  }

  private CompletableFuture<Boolean> pause(long millis) {
    return open.client.onLoop(() -> open.partitions.pause(millis));
  }

  /** Callers share a request for as long as it has not been sent. */
  private CompletableFuture<Reply.Version> freshVersion() {
    var mine = new CompletableFuture<Reply.Version>();
    CompletableFuture<Reply.Version> unsent = nextFresh.compareAndExchange(null, mine);
    if (unsent != null) return unsent;
    Futures.pipe(
        open.client.onLoop(() -> {
          nextFresh.set(null);
          return open.reads
              .fresh(space.timeoutMillis, true)
              .thenCompose(fresh -> hidden.catchUp().thenApply(_ -> fresh));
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
    long millis = CallContext.millis(wait);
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

  boolean hidesAny(Digest.Recipe<?> recipe) {
    return hidden.any() && recipe.tables().stream().anyMatch(it -> tables[indexOf(it)].isHidden);
  }

  DigestCache shelf(Digest.Recipe<?> recipe) {
    DigestCache known = knownShelf(recipe);
    return known != null ? known : addShelf(recipe);
  }

  @SuppressWarnings("ReferenceEquality") // A recipe's functions cannot be compared.
  private @Nullable DigestCache knownShelf(Digest.Recipe<?> recipe) {
    for (DigestCache shelf : shelves) {
      if (shelf.recipe == recipe) return shelf;
    }
    return null;
  }

  private synchronized DigestCache addShelf(Digest.Recipe<?> recipe) {
    DigestCache known = knownShelf(recipe);
    if (known != null) return known;
    var shelf = new DigestCache(recipe, this);
    for (Class<?> table : recipe.tables()) tables[indexOf(table)].shelves.add(shelf);
    DigestCache[] more = Arrays.copyOf(shelves, shelves.length + 1);
    more[shelves.length] = shelf;
    shelves = more;
    return shelf;
  }

  int indexOf(Class<?> table) {
    for (int i = 0; i < tables.length; i++) {
      if (tables[i].recordClass == table) return i;
    }
    throw new IllegalArgumentException(
        table.getSimpleName() + " is not one of this mirror's tables");
  }

  void digestsGrew(long bytes) {
    digestBytes.addAndGet(bytes);
    if (bytes > 0 && sizeBytes() > maxBytes && !evicting.get()) {
      open.client.background.execute(this::keepWithinBound);
    }
  }

  /** Roughly the heap that the cached rows take, with what their digests have grown by. */
  public long sizeBytes() {
    long bytes = digestBytes.get();
    for (MirrorTable table : tables) bytes += table.weightBytes();
    return bytes;
  }

  /** However full it is, a mirror that has never had to evict has room for all that is read. */
  boolean isCrowded() {
    return hasEvicted && sizeBytes() - guestBytes() > maxBytes / 4 * 3;
  }

  /** Patches that wait to be applied must not push rows out. */
  boolean hasRoomForPatches() {
    return sizeBytes() < maxBytes / 16 * 15;
  }

  private long guestBytes() {
    long bytes = 0;
    for (MirrorTable table : tables) bytes += table.guests.bytes();
    return bytes;
  }

  Following following() {
    return Objects.requireNonNull(following);
  }

  /** Learns of each version as it is announced, until the mirror ends. */
  private void listen() {
    if (ended != null) return;
    int now = (int) ((open.client.network.nanos() - startNanos) / 1_000_000_000);
    if (now != second && guestBytes() > 0) {
      open.client.background.execute(() -> {
        for (MirrorTable table : tables) table.dismissGuests(now - GUEST_SECONDS, 0);
      });
    }
    second = now;
    if (now - digestSecond >= ROOMY_TICK_SECONDS
        || guestBytes() > 0
        || sizeBytes() > maxBytes / 2) {
      digestSecond = now;
    }
    following().adoptDeployedTables();
    var _ = hidden.catchUp();
    following().stillReading(announced.version());
    if (!stepping.get()) following().showing(Objects.requireNonNull(latest).version());
    Futures.when(
        Futures.guarded(() -> after(announced.version())),
        newest -> {
          announcedMillis = open.partitions.millis();
          announce(newest);
          if (!stepping.get()) trouble = "";
          listen();
          release();
          follow();
        },
        failure -> stumble(failure, this::listen));
  }

  /**
   * Tells of a version that another mirror of this space has shown. While the cluster announces
   * none, this one then goes there by the pushes that it has and by the replicas that are left.
   */
  @Internal
  public void hearOf(long version) {
    if (version <= announced.version()) return;
    open.client.network.execute(() -> {
      if (open.partitions.millis() - announcedMillis > SILENCE.toMillis()) {
        announce(new Reply.Version(version, Stride.UNCOUNTED));
        follow();
      }
    });
  }

  private synchronized void announce(Reply.Version newest) {
    if (newest.version() > announced.version()) {
      following().heard(newest);
      announced = newest;
    }
  }

  /** Takes steps, one at a time, for as long as the view is behind. */
  private void follow() {
    while (ended == null && isBehind() && stepping.compareAndSet(false, true)) {
      if (isBehind()) {
        step();
        return;
      }
      stepping.set(false);
    }
  }

  private boolean isBehind() {
    return knowsOfLaterThan(Objects.requireNonNull(latest).version());
  }

  boolean knowsOfLaterThan(long version) {
    return version < announced.version();
  }

  private void step() {
    if (ended != null) return;
    long startNanos = open.client.network.nanos();
    Futures.when(
        Futures.guarded(() -> following().step(Objects.requireNonNull(latest), () -> announced)),
        view -> {
          publish(view);
          following().showing(view.version());
          TimelineFile.OWN.note(
              "view", view.version(), (open.client.network.nanos() - startNanos) / 1000);
          stepping.set(false);
          follow();
        },
        failure -> stumble(failure, this::step));
  }

  private void publish(MirrorView view) {
    MirrorView old = Objects.requireNonNull(latest);
    synchronized (publishing) {
      viewListener.accept(view);
      latest = view;
    }
    trouble = "";
    release();
    if (old.version() < view.version()) oldViews.superseded(old, open.client.network.nanos());
  }

  private void stumble(Throwable failure, Runnable again) {
    if (open.client.isClosed()) {
      close();
    } else if (failure instanceof Refused refused
        && (refused.reason() == Reason.NOT_FOUND || refused.reason() == Reason.FORBIDDEN)) {
      end(refused);
    } else if (failure instanceof BlackboardException) {
      trouble = " (" + failure.getMessage() + ")";
      release();
      Futures.when(pause(RETRY_MILLIS), _ -> again.run(), worse -> stumble(worse, again));
    } else {
      // Readers must not go on with a view that has silently stopped following.
      end(new Refused(Reason.UNAVAILABLE, "the mirror failed: " + failure));
    }
  }

  private CompletableFuture<Reply.Version> after(long version) {
    AsyncSpace brief = space.within(Duration.ofMillis(Following.STEP_MILLIS));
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

  /**
   * Past the bound, evicts the rows read longest ago, and a tenth more so as not to do it again at
   * once.
   */
  void keepWithinBound() {
    keepGuestsWithinBound();
    while (sizeBytes() > maxBytes && evicting.compareAndSet(false, true)) {
      try {
        hasEvicted = true;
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

  /** Each table gives up its part of a quarter of them: first those not read just now. */
  private void keepGuestsWithinBound() {
    long held = guestBytes();
    long room = Math.clamp(maxBytes - (sizeBytes() - held), 0, maxBytes / 6);
    if (held <= room) return;
    for (MirrorTable table : tables) {
      long left = (long) (0.75 * room * table.guests.bytes() / held);
      table.dismissGuests(second - 2, left);
      table.dismissGuests(Integer.MAX_VALUE, left);
    }
  }

  @Override
  public void close() {
    end(new Refused(Reason.UNAVAILABLE, "the mirror is closed"));
  }

  private void end(Refused why) {
    if (ended == null) {
      ended = why;
      following().close();
    }
    release();
  }
}
