package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.context.OpenSpace;
import blackboard.client.mirror.Anchors;
import blackboard.client.mirror.Inflow;
import blackboard.client.mirror.Stride;
import blackboard.client.mirror.Subscription;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Router;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a mirror's tables from one version to a later one. Each partition's leader pushes what
 * every version changed, so a step usually sends nothing. It waits for pushes that are only late.
 * Where one is missing, the step goes to the newest version instead and reads that partition's
 * changes from any of its replicas: since the last push if they still have that version, and else
 * since the mirror's {@link Anchors anchor}.
 *
 * <p>A cached row is shown at a later version only if its partition's changes are known all the way
 * there. A step takes every key of a partition that it did not follow to have changed, so that
 * holds however a first fetch races with it.
 */
final class Following {
  /** How long a step may wait for one partition's replicas before it is given up. */
  static final long STEP_MILLIS = 3000;

  /**
   * A step that takes longer stops waiting for silent leaders, and pins its versions well before
   * the replicas would drop them.
   */
  private static final long SLOW_MILLIS = 300;

  private static final long LOOK_MILLIS = 100;

  /** For a leader that answers but pushes nothing. A pause of this process counts as one look. */
  private static final int MOST_EMPTY_LOOKS = 20;

  /** Long, since in an outage the old view with its rows serves better than a new one without. */
  private static final long REFETCH_MILLIS = 600_000;

  /** A mirror that is further behind goes straight to the newest version. */
  private static final int MOST_BEHIND = 4;

  /** A gap's end may be dropped before it is pinned. So many later ones are tried. */
  private static final int MOST_TARGETS = 20;

  /** How often and how long a catch-up waits for leaders to push again. */
  private static final int MOST_POLLS = 100;

  private static final long POLL_MILLIS = 20;

  private static final long PIN_MILLIS = 15_000;
  private static final long REPIN_MILLIS = 5000;
  private static final long LEAST_ROOM_BYTES = 16 << 20;

  private final Mirror mirror;
  private final OpenSpace open;
  private final long subscriber;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<Inflow> inflows = new ArrayList<>();
  private final Anchors anchors;

  /** For each partition, a replica that has both ends of its last gap. On the loop thread. */
  private final Router.SameReplica[] bridgers;

  /** The last few announcements. Only they count the parked tasks of resting partitions. */
  private final ConcurrentSkipListMap<Long, Reply.Version> announcements =
      new ConcurrentSkipListMap<>();

  private volatile boolean leavesIdlePartitions;

  /** On the loop thread. */
  Following(Mirror mirror, long shown) {
    this.mirror = mirror;
    this.open = mirror.space.open;
    this.subscriber = open.client.random.nextLong();
    anchors = new Anchors(open, subscriber, shown);
    bridgers = new Router.SameReplica[open.partitions.count];
    int[] types = typeIds();
    var room = new AtomicLong(Math.max(LEAST_ROOM_BYTES, mirror.maxBytes / 8));
    for (int partition = 0; partition < open.partitions.count; partition++) {
      var inflow = new Inflow(shown, open.client.background, this::prepare, room);
      inflows.add(inflow);
      subscriptions.add(new Subscription(open, partition, subscriber, types, inflow::heard));
    }
  }

  private int[] typeIds() {
    return Arrays.stream(mirror.tables).mapToInt(table -> table.typeId).toArray();
  }

  /** Begins to follow the tables that a deploy has added. On the loop thread. */
  void adoptDeployedTables() {
    boolean added = false;
    for (MirrorTable table : mirror.tables) {
      if (table.typeId < 0) {
        table.typeId = mirror.space.deployedId(table.recordClass);
        added |= table.typeId >= 0;
      }
    }
    if (added) subscriptions.forEach(subscription -> subscription.widenTo(typeIds()));
  }

  /** On the loop thread. */
  void start() {
    open.partitions.listen(subscriber, body -> inflows.get(Push.partitionOf(body)).add(body));
    subscriptions.forEach(Subscription::start);
  }

  void close() {
    var _ =
        open.client.onLoop(() -> {
          open.partitions.listen(subscriber, null);
          subscriptions.forEach(Subscription::close);
          anchors.close();
          inflows.forEach(inflow -> inflow.passed(Long.MAX_VALUE));
          return completedFuture(true);
        });
  }

  Subscription subscription(int partition) {
    return subscriptions.get(partition);
  }

  /** Any other might lack the older end, and send whole rows. On the loop thread. */
  Router.@Nullable SameReplica bridger(int partition) {
    return bridgers[partition];
  }

  void leaveIdlePartitions() {
    leavesIdlePartitions = true;
  }

  int followedCount() {
    return (int) subscriptions.stream().filter(each -> !each.isResting()).count();
  }

  void heard(Reply.Version announcement) {
    announcements.put(announcement.version(), announcement);
    announcements.headMap(announcement.version() - MOST_BEHIND).clear();
  }

  /** Call it at each announcement. On the loop thread. */
  void stillReading(long announced) {
    for (int partition = 0; partition < inflows.size(); partition++) {
      anchors.renewIfHeldBack(partition, inflows.get(partition), announced);
    }
  }

  /** Call it between steps: after each, and every second while there are none. */
  void showing(long version) {
    anchors.review(version, this::holdsKeysOf);
  }

  /** Lets the subscriptions rest that have long been of no use, and returns all that rest. */
  private BitSet reviewSubscriptions() {
    var resting = new BitSet();
    for (int partition = 0; leavesIdlePartitions && partition < inflows.size(); partition++) {
      Subscription subscription = subscriptions.get(partition);
      if (holdsKeysOf(partition)) {
        subscription.need();
      } else {
        subscription.idle();
      }
      resting.set(partition, subscription.isResting());
    }
    return resting;
  }

  private boolean holdsKeysOf(int partition) {
    for (MirrorTable table : mirror.tables) {
      if (table.holdsKeysOf(partition)) return true;
    }
    return false;
  }

  private void prepare(long since, List<Stride> path) {
    for (MirrorTable table : mirror.tables) table.prepare(since, path);
  }

  /** The view after one, once it is ready. A later version must have been announced. */
  CompletableFuture<MirrorView> step(MirrorView old, Supplier<Reply.Version> announced) {
    return new Step(old, announced).run();
  }

  private record Bridge(List<Stride> path, boolean isEndGone) {}

  private final class Step {
    private final MirrorView old;
    private final Supplier<Reply.Version> announced;
    private final BitSet resting = reviewSubscriptions();

    /** The first version that it may show of which the mirror has heard the announcement. */
    private final Reply.Version landmark;

    private volatile long target;
    private volatile boolean over;
    private volatile boolean hasGap;

    // The target that was last pinned, and when. On the loop thread.
    private long pinnedTarget = -1;
    private long pinnedMillis;

    Step(MirrorView old, Supplier<Reply.Version> announced) {
      this.old = old;
      this.announced = announced;
      // Every version is shown, unless it is torn or would keep the mirror from catching up.
      Reply.Version newest = announced.get();
      long next = old.version() + 1;
      boolean skips = next < newest.cleanSince() || isFarBehind(old.version());
      Map.Entry<Long, Reply.Version> first =
          announcements.headMap(newest.version()).ceilingEntry(next);
      landmark = skips || first == null ? newest : first.getValue();
      target = skips || !resting.isEmpty() ? landmark.version() : next;
    }

    private boolean isFarBehind(long version) {
      return announced.get().version() - version > MOST_BEHIND;
    }

    CompletableFuture<MirrorView> run() {
      var pushed =
          Futures.ended(
              IntStream.range(0, inflows.size())
                  .filter(partition -> !resting.get(partition))
                  .mapToObj(partition -> inflows.get(partition).await(target))
                  .toList());
      open.client.network.execute(() -> open.client.network.schedule(SLOW_MILLIS, this::hurry));
      return pushed
          .thenComposeAsync(_ -> complete(), open.client.background)
          .whenComplete((_, _) -> over = true);
    }

    private void hurry() {
      if (over) return;
      boolean isOpen = !open.client.isClosed();
      if (isOpen) keepEnds();
      IntStream.range(0, inflows.size())
          .forEach(p ->
              inflows
                  .get(p)
                  .look(() -> isOpen && open.partitions.hearsLeader(p), MOST_EMPTY_LOOKS));
      if (isOpen) open.client.network.schedule(LOOK_MILLIS, this::hurry);
    }

    private void keepEnds() {
      long now = open.partitions.millis();
      if (target == pinnedTarget && now - pinnedMillis < REPIN_MILLIS) return;
      pinnedTarget = target;
      pinnedMillis = now;
      pin(old.version());
      pin(pinnedTarget);
    }

    /** Holders take turns, so that both ends of a step stay pinned. On the loop thread. */
    private void pin(long version) {
      boolean isEnd = version != old.version();
      var pin = new Request.Pin(version, subscriber + (isEnd ? 1 : 2), PIN_MILLIS);
      var _ = open.partitions.onAll(p -> open.partitions.read(p, pin, Reply.class, STEP_MILLIS));
    }

    private CompletableFuture<MirrorView> complete() {
      List<List<Stride>> pushed = paths();
      if (pushed.stream().allMatch(path -> end(path) == target)) {
        long parked = pushed.stream().mapToLong(path -> path.getLast().parked).sum();
        return advance(
            target == landmark.version() ? landmark : new Reply.Version(target, parked), pushed);
      }
      return open.client
          .onLoop(() -> pushesResumed(MOST_POLLS))
          .thenComposeAsync(_ -> bridgeTo(announced.get(), MOST_TARGETS), open.client.background);
    }

    /**
     * Waits until leaders push all that follows the announced version. Those pushes then gather
     * during the catch-up, and no second gap follows it. On the loop thread.
     */
    private CompletableFuture<Boolean> pushesResumed(int pollsLeft) {
      long newest = announced.get().version();
      stillReading(newest);
      boolean haveResumed =
          IntStream.range(0, inflows.size())
              .allMatch(p -> {
                long skipped = inflows.get(p).lastSkipped();
                return skipped <= old.version() || (skipped <= newest && anchors.isSettled(p));
              });
      return haveResumed || pollsLeft == 0
          ? completedFuture(haveResumed)
          : open.partitions.pause(POLL_MILLIS).thenCompose(_ -> pushesResumed(pollsLeft - 1));
    }

    /** To go on towards a version that is gone would take every row as changed, and fetch none. */
    private CompletableFuture<MirrorView> bridgeTo(Reply.Version to, int triesLeft) {
      target = to.version();
      hasGap = true;
      return open.client
          .onLoop(() -> open.partitions.onAll(p -> reach(p, to.version())))
          .thenCompose(bridges -> {
            boolean isGone = bridges.stream().anyMatch(Bridge::isEndGone) && triesLeft > 1;
            List<List<Stride>> whole = bridges.stream().map(Bridge::path).toList();
            return (isGone ? mirror.space.latestVersion(0, Duration.ZERO) : completedFuture(to))
                .thenComposeAsync(
                    later ->
                        later.version() > to.version()
                            ? bridgeTo(later, triesLeft - 1)
                            : advance(to, whole),
                    open.client.background);
          });
    }

    private List<List<Stride>> paths() {
      return IntStream.range(0, inflows.size()).mapToObj(this::path).toList();
    }

    private List<Stride> path(int partition) {
      List<Stride> pushed = inflows.get(partition).path(target);
      boolean isUnheard = resting.get(partition) && end(pushed) != target;
      return isUnheard ? List.of(Stride.unheard(target)) : pushed;
    }

    private long end(List<Stride> path) {
      return path.isEmpty() ? old.version() : path.getLast().version;
    }

    /** One partition's gap must not make gaps of the others' pushes that are on their way. */
    private CompletableFuture<Bridge> reach(int partition, long to) {
      CompletableFuture<Boolean> pushed =
          resting.get(partition) ? completedFuture(true) : inflows.get(partition).await(to);
      return pushed.thenCompose(
          _ -> open.client.onLoop(() -> bridge(partition, path(partition), to)));
    }

    /** Ends a path at a version, by asking which keys changed in the gap. On the loop thread. */
    private CompletableFuture<Bridge> bridge(int partition, List<Stride> path, long to) {
      long start = end(path);
      if (start == to) return completedFuture(new Bridge(path, false));
      CompletableFuture<Boolean> isKept = anchors.keepGap(partition, start, to);
      bridgers[partition] = new Router.SameReplica();
      List<Long> bases =
          Stream.concat(Stream.of(start), anchors.of(partition).stream()).distinct().toList();
      return Futures.all(
              Arrays.stream(mirror.tables)
                  .map(table -> difference(partition, table.typeId, to, bases))
                  .toList())
          .thenComposeAsync(
              differences -> {
                List<Stride> whole = new ArrayList<>(path);
                whole.add(new Stride(start, to, differences));
                boolean isKnown = differences.stream().allMatch(Optional::isPresent);
                return (isKnown ? completedFuture(true) : isKept)
                    .thenApply(kept -> new Bridge(whole, !kept));
              },
              open.client.background);
    }

    /** Compares a version with the first of some earlier ones that a replica still has. */
    private CompletableFuture<Optional<Stride.Difference>> difference(
        int partition, int type, long to, List<Long> bases) {
      if (type < 0 || bases.isEmpty()) return completedFuture(Optional.empty());
      var request = new Request.Changes(to, bases.getFirst(), type);
      return open.partitions
          .readAt(bridger(partition), partition, request, Reply.Changed.class, Timings.CALL_MILLIS)
          .thenApply(changed -> Optional.of(new Stride.Difference(request.since(), changed.keys())))
          .exceptionallyCompose(failure ->
              Futures.isRefusal(failure, Reason.EXPIRED)
                  ? open.client.onLoop(
                      () -> difference(partition, type, to, bases.subList(1, bases.size())))
                  : failedFuture(failure));
    }

    /** On the loop thread. */
    private CompletableFuture<Long> parked(int partition, Stride last) {
      if (last.parked != Stride.UNCOUNTED) return completedFuture(last.parked);
      var pin = new Request.Pin(last.version, subscriber + 1, PIN_MILLIS);
      return open.partitions
          .read(partition, pin, Reply.Version.class, STEP_MILLIS)
          .thenApply(Reply.Version::parked);
    }

    private CompletableFuture<MirrorView> advance(Reply.Version next, List<List<Stride>> paths) {
      if (next.parked() == Stride.UNCOUNTED) {
        return open.client
            .onLoop(() -> open.partitions.onAll(p -> parked(p, paths.get(p).getLast())))
            .thenApply(counts -> counts.stream().mapToLong(count -> count).sum())
            .thenComposeAsync(
                count -> advance(new Reply.Version(next.version(), count), paths),
                open.client.background);
      }
      List<CompletableFuture<Void>> late =
          paths.stream()
              .filter(path -> !path.stream().allMatch(stride -> stride.prepared))
              .map(path ->
                  CompletableFuture.runAsync(
                      () -> prepare(old.version(), path), open.client.background))
              .toList();
      return Futures.ended(late).thenCompose(_ -> install(next, paths));
    }

    private CompletableFuture<MirrorView> install(Reply.Version next, List<List<Stride>> paths) {
      MirrorTable.Epoch[] epochs = mirror.epochs(next.version());
      var how =
          new MirrorTable.Advance(paths, hasGap, mirror.roomForReplacedRows(), REFETCH_MILLIS);
      List<CompletableFuture<Boolean>> warming =
          IntStream.range(0, epochs.length)
              .mapToObj(i -> mirror.tables[i].advance(old.epochs[i], epochs[i], how))
              .toList();
      inflows.forEach(inflow -> inflow.passed(next.version()));
      // A mirror that skips versions makes each row once for them all.
      if (!isFarBehind(next.version())) inflows.forEach(Inflow::prepareAhead);
      mirror.keepWithinBound();
      // A key that could not be fetched is only a miss in the new view.
      return Futures.ended(warming).thenApply(_ -> new MirrorView(mirror, next, epochs));
    }
  }
}
