package blackboard.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.backup.DifferenceReader.State;
import blackboard.client.Backup;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.backup.BackupFile;
import blackboard.client.backup.Export;
import blackboard.client.context.ClientContext;
import blackboard.client.context.KeepAlive;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatChange;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.space.Reply;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Timings;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a target up with a space. At each turn it pins a fresh version, and saves how that differs
 * from the last. If the nodes have lost the last, it saves the new one whole. Bases are otherwise
 * written beside the steps, so they add no lag. Checking the target and pruning it wait neither for
 * those nor for each other. It outlasts outages of the cluster and the target. Its state belongs to
 * the client's loop thread.
 */
public final class Follower {
  /** How many partitions are read at a time. A base can wait, and should not slow the space. */
  private static final int STEP_WIDTH = 16;

  private static final int BASE_WIDTH = 2;

  /**
   * Clocks that differ by seconds move the agreed time as nodes come and go. Dates wait out such a
   * fall, since a base with an earlier date would hide the states before it.
   */
  private static final long MOST_STALL_MILLIS = 30_000;

  private static final long RETRY_MILLIS = 500;
  private static final Duration MAP_PATIENCE = Duration.ofMillis(200);

  /**
   * How to follow.
   *
   * @param keep how far back a restore can go, at least
   * @param leastChainBytes steps that weigh less get no new base, however small the last was
   */
  public record Options(Duration every, Duration keep, int partBytes, long leastChainBytes) {
    public Options(Duration every, Duration keep) {
      this(every, keep, 8 << 20, 64 << 20);
    }
  }

  /** Hears how it goes, on the client's loop thread. */
  public interface Listener {
    /**
     * The target has every write that was acknowledged before some time of the client's clock.
     *
     * @param saved the new point, unless nothing had changed
     */
    void covered(long untilNanos, Optional<Point> saved);

    /** An earlier follower left the target with every write from before this time. */
    default void resumed(long untilNanos) {}

    void addedBase(Point base);

    /** Whether the newest point can be restored. If not, the steps that are saved cover nothing. */
    default void foundRestorable(boolean isSo) {}

    /** Something has failed, and the follower goes on. It may be told on any thread. */
    void setback(String what);
  }

  /** When a version was asked for, and when it had closed. */
  private record Times(long askedMillis, long closedMillis) {}

  private record Taken(Point point, boolean isIdle) {}

  /** A step has landed that the follower did not know of, and its turn begins again. */
  private static final class Overtaken extends RuntimeException {}

  private final ClientContext client;
  private final OpenSpace open;
  private final Archive archive;
  private final Options options;
  private final Executor files;
  private final Listener listener;
  private final VersionPins pins;
  private final NodesClock clock;
  private final Attempts attempts;
  private final Upkeep upkeep;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  private long nextNumber;
  private long lastMillis;
  private long weight;

  /** When the last point was last found unchanged, or 0. */
  private long quietMillis;

  /** The point that the next can follow. */
  private Optional<Point> last = Optional.empty();

  private BackupFile.@Nullable Head program;
  private int lostInARow;
  private long baseRetryMillis = Long.MIN_VALUE;

  /** Only the first number that it tries can go to a follower that has been killed. */
  private boolean mayMeetLatePut = true;

  private Follower(
      OpenSpace open,
      Archive archive,
      Tip tip,
      Options options,
      Executor files,
      Listener listener) {
    this.client = open.client;
    this.open = open;
    this.archive = archive;
    this.options = options;
    this.files = files;
    this.listener = listener;
    clock = new NodesClock(client);
    attempts = new Attempts(archive);
    pins =
        new VersionPins(
            open,
            tip.newest().map(VersionPins::firstHolderAfter).orElseGet(client.random::nextLong));
    upkeep =
        new Upkeep(
            client.network,
            new Upkeep.Files(archive, attempts, files),
            clock,
            options.keep.toMillis(),
            listener,
            this::report,
            ended);
  }

  /**
   * Starts to follow, unless the target is another space's or cannot be read.
   *
   * @param files runs what waits for the target
   */
  public static CompletableFuture<Follower> start(
      ClientContext client,
      String space,
      Target target,
      Options options,
      Executor files,
      Listener listener) {
    var archive = new Archive(target);
    return FileJob.on(files, () -> Tip.of(archive, listener::setback))
        .thenCompose(tip ->
            client
                .spec(space)
                .thenCompose(spec ->
                    client.onLoop(() -> {
                      requireFit(client.knownMap().orElseThrow(), spec, archive, tip);
                      var follower =
                          new Follower(client.open(spec), archive, tip, options, files, listener);
                      follower.begin(tip);
                      return completedFuture(follower);
                    })));
  }

  private static void requireFit(ClusterMap map, SpaceSpec spec, Archive archive, Tip tip) {

    Point newest = tip.newest().orElse(null);
    if (newest != null && (newest.cluster() != map.cluster() || newest.spec().id() != spec.id())) {
      throw new Refused(
          Reason.INVALID,
          "%s holds the backup of another space, %s of %s cluster, whose last state is of %s; use another target, also for a restored space"
              .formatted(
                  archive,
                  newest.spec().name(),
                  newest.cluster() == map.cluster() ? "this" : "another",
                  newest.instant()));
    }
  }

  /** Fails when the follower cannot go on. Completing it stops the follower. */
  public CompletableFuture<Boolean> ended() {
    return ended;
  }

  private void begin(Tip tip) {
    goOnFrom(tip);
    var _ = KeepAlive.during(client, Timings.REPIN_MILLIS, pins::renew, () -> ended);
    tip.newest().ifPresent(it -> clock.showedBefore(it.epochMillis()));
    clock.runUntil(ended);
    Futures.then(
        clock.known(),
        ended,
        _ -> {
          tip.newest().ifPresent(this::tellAge);
          upkeep.begin(tip);
          takeTurn();
        });
  }

  private void goOnFrom(Tip tip) {
    nextNumber = tip.nextNumber();
    lastMillis = tip.newest().map(Point::epochMillis).orElse(0L);
    weight = tip.newest().map(Point::weight).orElse(0L);
    last = tip.last();
    quietMillis = 0;
    last.ifPresent(it -> {
      var _ = pins.keep(it.number(), it.version());
    });
  }

  /** A state that is dated in the future may be of any age. */
  private void tellAge(Point newest) {
    long ageMillis = clock.epochMillis() - newest.completeMillis();
    if (ageMillis >= -NodesClock.LEAP_MILLIS) {
      listener.resumed(client.network.nanos() - Math.max(0, ageMillis) * 1_000_000);
    }
  }

  private void takeTurn() {
    if (ended.isDone()) return;
    long askedNanos = client.network.nanos();
    var _ =
        Futures.guarded(this::askAndStep)
            .handleAsync(
                (saved, failure) -> {
                  long pauseMillis =
                      failure == null ? succeeded(askedNanos, saved) : failed(failure);
                  client.network.schedule(pauseMillis, this::takeTurn);
                  return true;
                },
                client.network)
            .exceptionally(ended::completeExceptionally);
  }

  /** Returns how long to pause. */
  private long succeeded(long askedNanos, Optional<Point> saved) {
    lostInARow = 0;
    listener.covered(askedNanos, saved);
    addBaseIfDue(last.orElseThrow());
    return Math.max(
        0, options.every.toMillis() - (client.network.nanos() - askedNanos) / 1_000_000);
  }

  /** Either of two versions may be the one that has gone, and only the new one can be replaced. */
  private long failed(Throwable failure) {
    if (Futures.cause(failure) instanceof Overtaken) return 0;
    if (!Futures.isRefusal(failure, Reason.EXPIRED) || last.isEmpty()) {
      report(failure);
      return RETRY_MILLIS;
    }
    if (++lostInARow > 1) {
      saveNextWhole("the nodes no longer have the state of " + last.get().instant());
    }
    return 0;
  }

  private void saveNextWhole(String why) {
    listener.setback(why + ", so the next is saved whole");
    last.ifPresent(it -> pins.forget(it.number()));
    last = Optional.empty();
  }

  /** Ends the follower unless the failure may pass. */
  private void report(Throwable failure) {
    Throwable cause = Futures.cause(failure);
    if (!Setbacks.mayPass(cause, client)) {
      ended.completeExceptionally(cause);
    } else if (cause instanceof UncheckedIOException it) {
      listener.setback("cannot save to " + archive + ": " + it.getCause());
    } else {
      listener.setback(String.valueOf(cause.getMessage()));
    }
  }

  private CompletableFuture<Optional<Point>> askAndStep() {
    long askedSteadyMillis = clock.steadyMillis();
    return onLoop(
        open.reads.fresh(client.settings.timeoutMillis()), fresh -> step(fresh, askedSteadyMillis));
  }

  private CompletableFuture<Optional<Point>> step(Reply.Version fresh, long askedSteadyMillis) {
    BackupFile.Head head = program;
    if (head == null || head.spec().revision() != fresh.revision()) {
      return onLoop(learnProgram(), _ -> askAndStep());
    }
    Times times = timesOf(askedSteadyMillis);
    return onLoop(
        pins.keep(nextNumber, fresh.version()),
        _ ->
            attempt(
                nextNumber,
                parts -> onLoop(read(head, fresh.version(), times, parts), this::commitIfDue)));
  }

  private CompletableFuture<Optional<Point>> commitIfDue(Taken taken) {
    return taken.isIdle && taken.point.epochMillis() - lastMillis < Point.IDLE_MILLIS
        ? completedFuture(Optional.empty())
        : commit(taken.point).thenApply(Optional::of);
  }

  /** Only now has the version closed. An earlier time would let in what was written after it. */
  private Times timesOf(long askedSteadyMillis) {
    long nowMillis = clock.epochMillis();
    long askedMillis = nowMillis - (clock.steadyMillis() - askedSteadyMillis);
    if (nowMillis >= lastMillis - MOST_STALL_MILLIS) {
      return new Times(askedMillis, Math.max(lastMillis + 1, nowMillis));
    }
    // A restore stops at the first step that is too late, so only a base can lead past those.
    if (last.isPresent()) {
      saveNextWhole(
          "the last state is dated %s, which is in the future".formatted(last.get().instant()));
    }
    return new Times(askedMillis, nowMillis);
  }

  private <T> CompletableFuture<T> attempt(
      long number, Function<PartWriter, CompletableFuture<T>> job) {
    long attempt = attempts.begin(clock.epochMillis(), client.random.nextInt());
    return Futures.guarded(
            () -> job.apply(new PartWriter(archive, number, attempt, options.partBytes)))
        .whenComplete((_, _) -> attempts.end(attempt));
  }

  /**
   * A snapshot must be of the program that is saved with it. A reply names the revision of its own
   * time, so that holds only for a version which is asked for after all partitions have switched.
   */
  private CompletableFuture<?> learnProgram() {
    int known = program == null ? 0 : program.spec().revision();
    return client
        .map()
        .thenCompose(map -> {
          SpaceSpec spec =
              map.space(open.partitions.space)
                  .orElseThrow(() -> new Refused(Reason.NOT_FOUND, "the space has been dropped"))
                  .spec();
          if (spec.revision() == known) {
            throw new Refused(Reason.UNAVAILABLE, "the space is changing its program");
          }
          return client.awaitSwitch(spec).thenCompose(_ -> Backup.headOf(open, spec, 0, map));
        })
        .thenAcceptAsync(head -> program = head, client.network);
  }

  /** The map is read last, since no row can be of a later level than that. */
  private CompletableFuture<Taken> read(
      BackupFile.Head head, long version, Times times, PartWriter parts) {
    Optional<Point> before = last;
    SpaceSpec spec = head.spec();
    return readInto(parts, new State(version, List.of()), before.map(Follower::stateOf), STEP_WIDTH)
        .thenCompose(read ->
            client
                .map(MAP_PATIENCE)
                .handleAsync(
                    (_, _) -> {
                      if (before.isPresent() && read.isIdle()) quietMillis = times.askedMillis;
                      Point point = pointOf(head, version, times, read.stamps(), parts.rows());
                      boolean isAlike =
                          before
                              .filter(it -> it.spec().revision() == spec.revision())
                              .filter(it -> it.replicas() == point.replicas())
                              .filter(it -> it.isProtected() == point.isProtected())
                              .isPresent();
                      return new Taken(
                          point, isAlike && read.isIdle() && point.rows().parts().isEmpty());
                    },
                    client.network));
  }

  private Point pointOf(
      BackupFile.Head head, long version, Times times, List<Long> stamps, Point.Rows rows) {
    SpaceSpec spec = head.spec();
    ClusterMap map = client.knownMap().orElseThrow();
    boolean hasLaterFields = map.level().has(FormatChange.DATED_POINTS);
    return new Point(
        nextNumber,
        times.closedMillis,
        head.cluster(),
        spec,
        map.replicasOf(spec.id()),
        version,
        stamps,
        last.isEmpty() ? OptionalLong.empty() : OptionalLong.of(last.get().id()),
        last.filter(it -> it.spec().program().equals(spec.program())).isPresent()
            ? Optional.empty()
            : Optional.of(head.jar()),
        pins.firstHolder,
        weight + rows.bytes() + Point.STEP_WEIGHT,
        last.map(Point::newestWithParts).orElse(-1L),
        rows,
        hasLaterFields ? times.askedMillis : 0,
        hasLaterFields ? Optional.of(map.level()) : Optional.empty(),
        Backup.notesProtection(map, spec),
        hasLaterFields ? Math.max(1, options.every.toMillis()) : 0,
        hasLaterFields ? quietMillis : 0);
  }

  private static State stateOf(Point point) {
    return new State(point.version(), point.stamps());
  }

  private CompletableFuture<DifferenceReader.Outcome> readInto(
      PartWriter parts, State wanted, Optional<State> since, int width) {
    return new DifferenceReader(open, wanted, since, files, parts::add)
        .read(width)
        .exceptionallyComposeAsync(
            failure -> {
              parts.discard();
              return failedFuture(failure);
            },
            files);
  }

  /** An attempt that failed may have made the step, so no other point may take its number. */
  private CompletableFuture<Point> commit(Point point) {
    return onLoop(
        insist(() -> archive.commit(point)),
        isOwn -> {
          if (!isOwn) return overtaken();
          mayMeetLatePut = false;
          nextNumber++;
          lastMillis = point.epochMillis();
          weight = point.weight();
          last = Optional.of(point);
          quietMillis = 0;
          return (point.isWhole() ? saveBase(point) : completedFuture(point))
              .thenApply(_ -> {
                upkeep.saved(point);
                return point;
              });
        });
  }

  private CompletableFuture<Point> overtaken() {
    if (!mayMeetLatePut) {
      throw new Refused(
          Reason.INVALID, "another follower is writing to " + archive + ", so this one stops");
    }
    mayMeetLatePut = false;
    return onLoop(
        insist(() -> Tip.of(archive, listener::setback)),
        tip -> {
          requireFit(
              client.knownMap().orElseThrow(),
              Objects.requireNonNull(program).spec(),
              archive,
              tip);
          goOnFrom(tip);
          throw new Overtaken();
        });
  }

  private <T> CompletableFuture<T> insist(FileJob<T> job) {
    return FileJob.on(files, job)
        .exceptionallyComposeAsync(
            failure -> {
              report(failure);
              return ended.isDone()
                  ? failedFuture(failure)
                  : open.partitions.pause(RETRY_MILLIS).thenCompose(_ -> insist(job));
            },
            client.network);
  }

  private CompletableFuture<Point> saveBase(Point whole) {
    return onLoop(
        insist(() -> archive.addBase(whole)),
        _ -> {
          upkeep.addedBase(whole);
          listener.addedBase(whole);
          return completedFuture(whole);
        });
  }

  private void addBaseIfDue(Point point) {
    if (clock.steadyMillis() < baseRetryMillis
        || !upkeep.lacksBase(old -> !isOutgrown(old, point))) {
      return;
    }
    baseRetryMillis = Long.MAX_VALUE;
    var _ =
        attempt(point.number(), parts -> addBase(point, parts))
            .whenCompleteAsync(
                (_, failure) -> {
                  baseRetryMillis = clock.steadyMillis() + (failure == null ? 0 : upkeep.gapMillis);
                  if (failure != null) report(failure);
                },
                client.network);
  }

  private boolean isOutgrown(Point old, Point point) {
    return point.weight() - old.weight() > Math.max(old.rows().bytes(), options.leastChainBytes)
        || point.epochMillis() - old.epochMillis() > options.keep.toMillis() / 2;
  }

  private CompletableFuture<Point> addBase(Point point, PartWriter parts) {
    byte[] jar = Objects.requireNonNull(program).jar();
    return Export.pinning(
            open,
            point.version(),
            () -> readInto(parts, stateOf(point), Optional.empty(), BASE_WIDTH))
        .thenCompose(_ -> saveBase(point.asBase(jar, parts.rows())));
  }

  private <T, R> CompletableFuture<R> onLoop(
      CompletableFuture<T> first, Function<T, CompletableFuture<R>> then) {
    return first.thenComposeAsync(then, client.network);
  }
}
