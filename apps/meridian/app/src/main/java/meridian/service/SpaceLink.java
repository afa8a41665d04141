package meridian.service;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.wire.FormatChange;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import meridian.graph.BadInputException;
import meridian.heap.HeapBudget;
import meridian.index.DataLoss;
import meridian.index.MeridianSpace;
import meridian.index.NodeRooms;
import meridian.index.NotLoadedException;
import meridian.index.RoadIndex;
import meridian.index.profile.FeedCopier;
import meridian.index.profile.SideMover;
import meridian.rules.Blueprint;
import meridian.rules.Catalog;
import meridian.rules.ProfileRow;
import meridian.transit.store.TransitSpace;
import org.jspecify.annotations.Nullable;

/**
 * The service's hold on its space, which may not exist yet, and may be dropped and loaded again. It
 * gives each request the run that it asks for, and bounds how many requests may wait.
 */
final class SpaceLink implements AutoCloseable {
  /** A lookup that will not wait for a run may still fetch a tuple from a cluster that works. */
  private static final int LEAST_FETCH_MILLIS = 2000;

  private static final long LEAST_SHARE_BYTES = 1 << 20;
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration ORIGINS_WAIT = Duration.ofSeconds(3);

  /** Longer than any lookup takes that neither waits for a row nor is a long job. */
  private static final Duration VIEW_GRACE = Duration.ofMillis(200);

  private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  /**
   * All that belongs to one space. A write keeps to the one whose names it has used.
   *
   * @param name tells it from any other space of its name
   */
  record Open(
      String name,
      Space space,
      Mirror mirror,
      Backlog backlog,
      GrowthBudget budget,
      Blueprint blueprint,
      Cursors cursors,
      Currency currency) {}

  /**
   * What else makes a service ready, each time that the car's cache is filled.
   *
   * @param rehearse runs on another thread while it fills, given the origins' names and the moment
   *     when it is full
   * @param cached once it is full, given the bytes that all profiles will have
   */
  record Preparation(BiConsumer<List<String>, Future<Long>> rehearse, LongConsumer cached) {}

  private final Blackboard cluster;
  private final String name;
  private final Service.Options options;
  private final Consumer<String> log;
  private final Preparation preparation;
  private final Thread follower =
      Thread.ofPlatform().daemon().name("follow-space").unstarted(this::follow);
  private final CountDownLatch firstWarming = new CountDownLatch(1);
  private final HeapBudget heap;
  private final Account memory;
  private final Charge cache;
  private final Admission admission;
  private final LongJobs longJobs;

  /** They have threads of their own, so that a dump and a large read do not hold each other up. */
  private final LongJobs largeWrites;

  private final Searchers searchers;
  private final @Nullable Regions regions;
  private final CacheFit cacheFit;
  private final RulesUpgrade rulesUpgrade;
  private final RulesUpgrade timetablesUpgrade;

  /** Completes with the cluster's reason once it refuses this service for good. */
  final CompletableFuture<String> barred = new CompletableFuture<>();

  final Profiles profiles;
  final ClusterClock clock;
  final FeedAge feedAge = new FeedAge();
  final TimedWrites timedWrites = new TimedWrites(this);
  private volatile Optional<String> cacheWarning = Optional.empty();
  private volatile @Nullable Open open;
  private volatile @Nullable NextMap nextMap;

  /** Null unless it is the car's link of a service without regions. */
  private volatile @Nullable Twins twins;

  /** Null unless it is a profile that shares the car's traffic. */
  private volatile @Nullable Follower feed;

  private volatile String trouble = "the graph is being loaded";
  private volatile boolean hasNoSpace;
  private volatile boolean isRefused;
  private volatile boolean isFilled;
  private volatile boolean warm;
  private volatile boolean needsRebuild;
  private volatile boolean closed;
  private volatile double cacheShare = 1;
  private volatile long boundBytes;
  private int lossCountAtOpening;

  private CompletableFuture<Long> sighting = CompletableFuture.completedFuture(0L);
  private CompletableFuture<?> lossCheck = CompletableFuture.completedFuture(true);

  SpaceLink(
      Blackboard cluster,
      String name,
      Service.Options options,
      HeapBudget heap,
      Consumer<String> log,
      Preparation preparation)
      throws IOException {
    this.cluster = cluster;
    this.name = name;
    this.options = options;
    this.log = log;
    this.heap = heap;
    memory = heap.account;
    clock = ClusterClock.of(cluster.client());
    rulesUpgrade = new RulesUpgrade(cluster, log);
    timetablesUpgrade = new RulesUpgrade(cluster, log);
    cache = memory.open(Use.TUPLES);
    admission = new Admission(memory, options.staleness());
    this.preparation = preparation;
    searchers = new Searchers(options.threads(), admission);
    Region region = options.region().orElse(null);
    regions = region == null ? null : new Regions(region, options, searchers, this::isWarm);
    cacheFit = new CacheFit(options.cacheBytes(), region == null ? 1 : region.count());
    longJobs = new LongJobs("long-job", 2);
    largeWrites =
        new LongJobs("large-write", Math.max(2, Runtime.getRuntime().availableProcessors() / 4));
    profiles = new Profiles(cluster, name, this);
  }

  /**
   * It has a cache of its own, and no regions. The threads and the room for requests are shared.
   */
  private SpaceLink(SpaceLink car, String name, String profile) {
    this.name = name;
    cluster = car.cluster;
    options = car.options;
    log = line -> car.log.accept(profile + ": " + line);
    heap = car.heap;
    memory = car.memory;
    clock = car.clock;
    rulesUpgrade = new RulesUpgrade(cluster, log);
    timetablesUpgrade = new RulesUpgrade(cluster, log);
    cache = memory.open(Use.TUPLES);
    admission = car.admission;
    preparation = new Preparation((_, _) -> {}, _ -> {});
    searchers = car.searchers;
    regions = null;
    cacheFit = new CacheFit(options.cacheBytes(), 1);
    longJobs = car.longJobs;
    largeWrites = car.largeWrites;
    profiles = car.profiles;
  }

  /** Starts a link to a profile's space, without waiting for it. */
  SpaceLink beside(String space, String profile, double share) {
    var link = new SpaceLink(this, space, profile);
    link.cacheShare = share;
    link.follower.start();
    return link;
  }

  /** Says whether this profile shares the car's traffic. */
  synchronized void follow(SpaceLink car, ProfileRow row) {
    Follower old = feed;
    if (old == null && row.isFed() && row.served() && !closed) {
      feed = new Follower(row.name(), car, this);
    } else if (old != null && !row.isFed()) {
      feed = null;
      old.close();
    }
  }

  boolean isFollower() {
    return feed != null;
  }

  /** The caches of all profiles together keep within the service's bound. */
  synchronized void useShareOfCache(double share) {
    cacheShare = share;
    fitCache();
  }

  /** Its bound changes with its share, and with what the timetables take. */
  private synchronized void fitCache() {
    Open now = open;
    long bytes = cacheBytes();
    if (now != null && bytes != boundBytes) {
      boundBytes = bytes;
      now.mirror().resize(bytes);
    }
  }

  private long cacheBytes() {
    long forAll = heap.roadsRoomBytes(options.cacheBytes());
    return cacheShare == 1 ? forAll : Math.max(LEAST_SHARE_BYTES, (long) (forAll * cacheShare));
  }

  /** Returns when the service is warm, or cannot be made so now, or has had its time to try. */
  void start() throws InterruptedException {
    refresh();
    follower.start();
    long start = System.nanoTime();
    awaitFirstWarming(options.warmUp());
    profiles.awaitWarmth(options.warmUp().minusNanos(System.nanoTime() - start));
  }

  void awaitFirstWarming(Duration patience) throws InterruptedException {
    var _ = firstWarming.await(patience.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void follow() {
    try {
      if (!isCar()) {
        refresh();
      }
      while (!closed) {
        watchProfiles();
        warmUp();
        watchMap();
        firstWarming.countDown();
        fitCache();
        cache.set(cachedBytes());
        heap.spares.trim();
        Thread.sleep(POLL);
        refresh();
      }
    } catch (InterruptedException _) {
      // Closed.
    } finally {
      cache.close();
    }
  }

  private boolean isCar() {
    return profiles.isCar(this);
  }

  /** The first cache to be filled must know its share, so this waits for the list a little. */
  private void watchProfiles() {
    try {
      if (isCar() && open != null) {
        CompletableFuture<?> watching = profiles.watch();
        if (!isFilled && options.warm()) {
          watching.copy().orTimeout(ORIGINS_WAIT.toMillis(), TimeUnit.MILLISECONDS).join();
        }
      }
    } catch (BlackboardException | CompletionException | HttpError _) {
      // The space is gone, or the cluster did not answer; the next round looks again.
    }
  }

  private void refresh() {
    Optional<String> refusal = cluster.client().whyBarred();
    if (refusal.isPresent()) {
      // Its cache would go stale for good, while load balancers and other regions relied on it.
      forget();
      report("the cluster no longer accepts this service: " + refusal.get());
      barred.complete(refusal.get());
      return;
    }
    try {
      Optional<SpaceInfo> spec = cluster.find(name);
      // This comes first, since a space whose newer rules were lost serves nobody until it has
      // them.
      spec.ifPresent(rulesUpgrade::consider);
      if (isCar()) {
        cluster
            .client()
            .map()
            .join()
            .space(TransitSpace.beside(name))
            .ifPresent(it -> timetablesUpgrade.consider(SpaceInfo.of(it.spec())));
      }
      CompletableFuture<?> clocks = clock.renew();
      Open old = open;
      hasNoSpace = spec.isEmpty();
      if (spec.isEmpty()) {
        forget();
        report("no graph is loaded yet in the space " + name + "; run 'meridian load'");
      } else if (old == null
          || old.space().spec().id() != spec.get().id()
          || lossCount(old.mirror()) != lossCountAtOpening) {
        forget();
        clocks.join();
        rulesUpgrade.requireCurrentOrAdmin(spec.get());
        Space space = MeridianSpace.open(cluster, spec.get());
        var cursors = Cursors.of(cluster.client(), space.spec());
        boundBytes = cacheBytes();
        Mirror mirror = space.mirror(boundBytes, RoadIndex.TABLES);
        if (regions != null) {
          regions.join(cluster.client(), space, mirror);
        }
        mirror.releaseViewsAfter(VIEW_GRACE);
        lossCountAtOpening = lossCount(mirror);
        open =
            new Open(
                MeridianSpace.lastingName(cluster, space.spec()),
                space,
                mirror,
                new Backlog(System::nanoTime, options.maxLag()),
                new GrowthBudget(new NodeRooms(cluster.client(), space.spec())),
                MeridianSpace.blueprint(space.spec()),
                cursors,
                Currency.of(space, mirror));
        twins = regions == null && isCar() ? new Twins(space, mirror, opened().currency()) : null;
        nextMap = new NextMap(space, mirror, this::cacheBytes, this::cachedNewMap);
        if (cacheShare < 1) {
          mirror.resize(cacheBytes());
        }
      }
      isRefused = false;
    } catch (BlackboardException | BadInputException | CompletionException e) {
      report(String.valueOf(e.getMessage()));
      isRefused |= needsOperator(e);
    }
  }

  /** Whether a failure to open a space will last, as for a token that does not name it. */
  static boolean needsOperator(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof BadInputException
        || (cause instanceof BlackboardException it
            && it.reason() == BlackboardException.Reason.FORBIDDEN);
  }

  /** A loss may take a release back, and all that is held by a map's number goes with it. */
  private static int lossCount(Mirror mirror) {
    MirrorView latest = mirror.latest();
    return latest.space().lossesBefore(latest.version());
  }

  private void report(String problem) {
    if (!problem.equals(trouble)) {
      trouble = problem;
      log.accept(problem);
    }
  }

  private void forget() {
    Open old = open;
    open = null;
    nextMap = null;
    twins = null;
    warm = false;
    isFilled = false;
    needsRebuild = false;
    cacheWarning = Optional.empty();
    if (old != null) {
      if (regions != null) {
        regions.leave();
      }
      old.mirror().close();
    }
  }

  private void warmUp() {
    Open now = open;
    if (warm || now == null || !options.warm()) {
      return;
    }
    try {
      long start = System.nanoTime();
      if (!isFilled) {
        fill(now, start);
        isFilled = true;
      }
      RoadIndex.warm(now.space(), now.mirror(), 0);
      warm = true;
      log.accept(
          ((isCar() ? "The service" : "The profile") + " is warm, after %.1f s")
              .formatted((double) (System.nanoTime() - start) / 1e9));
    } catch (NotLoadedException | BlackboardException | CompletionException _) {
      // Still loading, or the cluster did not answer; the next round goes on from what is cached.
    }
  }

  /** Any replica serves this, so a service that starts in an outage does not meet its end cold. */
  private void fill(Open now, long startNanos) {
    Catalog map = RoadIndex.of(now.mirror().latest()).catalog();
    cacheFit.expect(CacheFit.whole(map, cacheShare)).ifPresent(this::warnOfCache);
    List<String> origins = originsAtHand(now);
    var filled = new CompletableFuture<Long>();
    try (var aside = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())) {
      aside.execute(() -> preparation.rehearse().accept(origins, filled));
      try {
        RoadIndex.warmCells(
            now.mirror(), cacheBytes(), RoadIndex.of(now.mirror().latest()).catalog());
        filled.complete(System.nanoTime());
      } finally {
        filled.cancel(false);
      }
      cacheFit
          .judge(CacheFit.whole(map, cacheShare), (long) (cachedBytes() / cacheShare))
          .ifPresentOrElse(this::warnOfCache, () -> cacheWarning = Optional.empty());
      log.accept(
          "Cached %,d MiB in %.1f s"
              .formatted(cachedBytes() >> 20, (double) (System.nanoTime() - startNanos) / 1e9));
      preparation.cached().accept((long) (cachedBytes() / cacheShare));
    }
  }

  /** Listing them takes a fresh snapshot. The rehearsal can do without. */
  private static List<String> originsAtHand(Open now) {
    try {
      return RoadIndex.warm(now.space().within(ORIGINS_WAIT), now.mirror(), 0);
    } catch (BlackboardException _) {
      return List.of();
    }
  }

  private void warnOfCache(String warning) {
    if (cacheWarning.isEmpty()) {
      log.accept("Warning: " + warning);
    }
    cacheWarning = Optional.of(warning);
  }

  Optional<String> warning() {
    return rulesUpgrade
        .warning()
        .or(timetablesUpgrade::warning)
        .or(() -> cacheWarning)
        .or(() -> profiles.family.warning().filter(_ -> isCar()));
  }

  /** Null if this service holds the whole map. */
  @Nullable Regions regions() {
    return regions;
  }

  private void cachedNewMap() {
    log.accept("Cached the new map; the cache has %,d MiB".formatted(cachedBytes() >> 20));
  }

  /** Learns ahead of need what writes and cursors must know of the served map. It never waits. */
  private void watchMap() {
    Open now = open;
    if (now == null) {
      return;
    }
    now.currency().renew();
    try {
      feedAge.share(now.space(), now.mirror().latest());
      NextMap next = nextMap;
      if (warm && next != null) {
        next.prepare();
      }
      Twins others = twins;
      if (warm
          && others != null
          && cluster.client().level().has(FormatChange.CALLS_OF_LAGGING_SERVICES)) {
        others.review();
      }
      if (sighting.isDone()) {
        sighting = now.mirror().latest().compute(now.cursors()::note);
      }
      if (lossCheck.isDone()) {
        lossCheck = checkForLoss(now);
      }
    } catch (BlackboardException _) {
      // The space is gone, and the next refresh lets go of it.
    }
  }

  /** For a service that is about to end, and so cannot leave this to its next round. */
  void flushFeedAge() {
    Open now = open;
    try {
      if (now != null) {
        feedAge.flush(now.space(), now.mirror().latest());
      }
    } catch (BlackboardException _) {
      // The space is gone.
    }
  }

  /** This also keeps the rows cached that each run's first lookup needs for its own check. */
  private CompletableFuture<?> checkForLoss(Open now) {
    return now.mirror()
        .latest()
        .compute(view -> {
          needsRebuild = DataLoss.affects(view);
          return DataLoss.missingStart(view);
        })
        .thenCompose(rows ->
            rows.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : now.space().async().write(rows).thenApply(_ -> true));
  }

  Open opened() {
    Open now = open;
    if (now == null) {
      throw new HttpError(503, "not_loaded", trouble);
    }
    return now;
  }

  /** Whether the map was last seen to be affected by a {@link DataLoss}. It never waits. */
  boolean needsRebuild() {
    return needsRebuild;
  }

  /** It is 0 while no space is open. */
  long failedTasks() {
    Open now = open;
    try {
      return now == null ? 0 : now.mirror().latest().parked();
    } catch (BlackboardException _) {
      return 0; // The space is gone, and the next refresh lets go of it.
    }
  }

  /** Why it has no space to serve, if so. */
  Optional<String> trouble() {
    return open == null ? Optional.of(trouble) : Optional.empty();
  }

  /** The same, if the space exists and an operator has to mend that. */
  Optional<String> refusal() {
    return trouble().filter(_ -> isRefused && !hasNoSpace);
  }

  boolean hasNoSpace() {
    return hasNoSpace;
  }

  boolean isWarm() {
    return warm;
  }

  /** Whether it lags while another service that holds the same part of the map does not. */
  boolean isLeftBehind() {
    Twins others = twins;
    return regions != null ? regions.isLeftBehind() : others != null && others.isLeftBehind();
  }

  long cachedBytes() {
    Open now = open;
    return now == null ? 0 : now.mirror().sizeBytes() + (regions == null ? 0 : regions.sizeBytes());
  }

  long longSearchCount() {
    return searchers.count();
  }

  int waitingCount() {
    return admission.waitingCount();
  }

  Space space() {
    return opened().space();
  }

  /** Saves a request's rows. A {@code large} one is translated as a long job. */
  CompletableFuture<Writer.Outcome> write(
      HttpCall call, boolean large, Writer.Translator translator, Writer.Saver saver) {
    return write(call, "", large, translator, saver);
  }

  /** The same for a further write of one request, which needs an idempotency key of its own. */
  CompletableFuture<Writer.Outcome> write(
      HttpCall call,
      String keySuffix,
      boolean large,
      Writer.Translator translator,
      Writer.Saver saver) {
    Writer.Runner runner =
        new Writer.Runner() {
          @Override
          public <T> CompletableFuture<T> run(MirrorView view, Function<MirrorView, T> body) {
            return large
                ? largeWrites.run(call, view, insisting(body))
                : view.compute(insisting(body));
          }
        };
    Writer.Saver timely =
        (space, tuples) ->
            saver.save(
                space.checking(call::requireTimely).until(call::isGivenUp, call::isInDoubt),
                tuples);
    Open now = opened();
    Optional<String> key = call.idempotencyKey().map(it -> it.concat(keySuffix));
    var writer = new Writer(now, key, translator, runner, timely);
    Supplier<CompletableFuture<Writer.Outcome>> write =
        () -> admission.weighing(call, writer::write);
    return large
        ? giveWay(now).thenCompose(_ -> now.currency().whenTrusted(write))
        : now.currency().whenTrusted(write);
  }

  private static CompletableFuture<Boolean> giveWay(Open now) {
    Mirror mirror = now.mirror();
    return now.backlog()
        .giveWay(
            mirror.latest().version(),
            (run, patience) -> mirror.atLeast(run, patience).thenApply(MirrorView::version));
  }

  /** Runs a large job for a writer, on the latest run. */
  <T> CompletableFuture<T> prepareWrites(HttpCall call, Function<MirrorView, T> body) {
    return admitChange(call, () -> largeWrites.run(call, mirror().latest(), insisting(body)));
  }

  /** A write may be for every region, so it must not be refused for the sake of a lost one. */
  private static <T> Function<MirrorView, T> insisting(Function<MirrorView, T> body) {
    return view -> body.apply(view.insisting());
  }

  String clusterId() {
    return Long.toHexString(cluster.client().knownCluster().orElseThrow());
  }

  NodeRooms nodeRooms() {
    return new NodeRooms(cluster.client(), space().spec());
  }

  Cursors cursors() {
    return opened().cursors();
  }

  Mirror mirror() {
    return opened().mirror();
  }

  MirrorView latest() {
    MirrorView own = opened().mirror().latest();
    return regions == null ? own : regions.latest();
  }

  Freshness freshness(HttpCall call) {
    return Freshness.of(call, options.staleness());
  }

  /** The run that a lookup's stale, min_run and wait_ms ask for. */
  CompletableFuture<MirrorView> view(HttpCall call) {
    Mirror mirror = opened().mirror();
    Freshness wanted = freshness(call);
    Duration forEachFetch =
        Duration.ofMillis(Math.max(wanted.patience().toMillis(), LEAST_FETCH_MILLIS));
    if (wanted.takesAnyRun()) {
      MirrorView latest = latest();
      if (isKnownComplete(latest)) {
        return CompletableFuture.completedFuture(latest.within(forEachFetch));
      }
    }
    CompletableFuture<MirrorView> own =
        withSharedTraffic(call, wanted, wanted.awaited(call, mirror));
    return (regions == null ? own : call.whileConnected(own.thenCompose(regions::atLeast)))
        .thenApply(view -> view.within(forEachFetch));
  }

  /**
   * That view or a later one. Acknowledged rows reach a profile after the car, and a released map's
   * new roads get their traffic just after its switch.
   */
  CompletableFuture<MirrorView> withSharedTraffic(
      HttpCall call, Freshness wanted, CompletableFuture<MirrorView> least) {
    Follower copies = feed;
    if (copies == null && !mayMoveTraffic()) {
      return least;
    }
    long endNanos = System.nanoTime() + wanted.patience().toNanos();
    return call.whileConnected(
        copies != null && !wanted.stale()
            ? copies.fresh(least, wanted.patience())
            : least.thenCompose(view -> once(view, this::isComplete, endNanos)));
  }

  private boolean isComplete(MirrorView view) {
    return isCar() ? SideMover.hasGiven(view) : FeedCopier.isComplete(view);
  }

  /** It never waits. */
  private boolean isKnownComplete(MirrorView view) {
    if (feed == null && !mayMoveTraffic()) {
      return true;
    }
    CompletableFuture<Boolean> verdict = view.compute(this::isComplete);
    return verdict.state() == Future.State.SUCCESS && verdict.resultNow();
  }

  private boolean mayMoveTraffic() {
    return profiles.mayHaveSideRoads() && isCar();
  }

  /** The first view to pass a test, from this one on. */
  CompletableFuture<MirrorView> once(MirrorView view, Predicate<MirrorView> test, long endNanos) {
    return view.compute(test::test)
        .thenCompose(passes -> {
          if (passes) return CompletableFuture.completedFuture(view);
          Duration left = Duration.ofNanos(endNanos - System.nanoTime());
          if (left.isNegative()) {
            throw HttpError.unavailable("the traffic has not been copied in time; retry soon");
          }
          return mirror()
              .atLeast(view.version() + 1, left)
              .thenCompose(later -> once(later, test, endNanos));
        });
  }

  private MirrorView latestFor(MirrorView due) {
    return newer(latest().within(due.patience()), due);
  }

  /** The later view, unless it is of a new map that still lacks some traffic. */
  MirrorView newer(MirrorView later, MirrorView due) {
    return isKnownComplete(later) ? later : due;
  }

  /** Runs a lookup: at once if it is short and its run and rows are here, and else elsewhere. */
  <T> CompletableFuture<T> lookUp(HttpCall call, Searchers.Lookup<T> lookup) {
    return atItsRun(call, view -> searchers.run(view, lookup));
  }

  /** The same, unless another region's service takes the trip. */
  CompletableFuture<Response> route(HttpCall call, Lookups.Trip trip) {
    return regions == null
        ? lookUp(call, (index, run) -> Lookups.answer(trip, index, run))
        : atItsRun(call, view -> regions.route(trip, view));
  }

  /** The same for lookups that are too many for an HTTP thread. */
  <T> CompletableFuture<T> lookUpAside(HttpCall call, Searchers.Lookup<T> lookup) {
    return atItsRun(call, view -> searchers.runAside(view, lookup));
  }

  /**
   * The same, once there is room for a reply of so many bytes. It holds no room while it waits for
   * its run, and no run while it waits for room.
   */
  <T> CompletableFuture<T> lookUpAside(HttpCall call, long bytes, Searchers.Lookup<T> lookup) {
    return atItsRun(
        call,
        due -> {
          return call.reserve(bytes, LongJobs.PATIENCE)
              .thenComposeAsync(_ -> searchers.runAside(latestFor(due), lookup), VIRTUAL_THREADS);
        });
  }

  private <T> CompletableFuture<T> atItsRun(
      HttpCall call, Function<MirrorView, CompletableFuture<T>> start) {
    return admit(
        call,
        () -> {
          CompletableFuture<MirrorView> view = view(call);
          return view.isDone()
              ? start.apply(view.join())
              : view.thenComposeAsync(
                  // Its turn may be long in coming, and only the latest view keeps all its rows.
                  due -> admission.inTurn(call, () -> start.apply(latestFor(due))),
                  call.executor());
        });
  }

  /** Runs a large read, at the run that it asks for. */
  <T> CompletableFuture<T> longJob(HttpCall call, Function<MirrorView, T> body) {
    admission.requireRoomForRows();
    return admit(call, () -> view(call).thenCompose(view -> longJobs.run(call, view, body)));
  }

  <T> CompletableFuture<T> admitChange(HttpCall call, Supplier<CompletableFuture<T>> change) {
    return admission.admitChange(call, change);
  }

  /** Starts a lookup unless too many are waiting already. */
  <T> CompletableFuture<T> admit(HttpCall call, Supplier<CompletableFuture<T>> request) {
    return admission.admit(call, request);
  }

  Account memory() {
    return memory;
  }

  /** Lets go of the space, but not of what it shares with other links. */
  void leave() {
    synchronized (this) {
      closed = true;
      Optional.ofNullable(feed).ifPresent(Follower::close);
    }
    follower.interrupt();
    rulesUpgrade.close();
    timetablesUpgrade.close();
    forget();
  }

  @Override
  public void close() {
    leave();
    profiles.close();
    longJobs.close();
    largeWrites.close();
    searchers.close();
    if (regions != null) {
      regions.close();
    }
  }
}
