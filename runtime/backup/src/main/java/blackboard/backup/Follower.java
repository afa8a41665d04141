package blackboard.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.backup.DifferenceReader.State;
import blackboard.client.Backup;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.backup.BackupFile;
import blackboard.client.backup.Export;
import blackboard.client.context.ClientContext;
import blackboard.client.context.KeepAlive;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a target up with a space. At each turn it pins a fresh version, and saves how that differs
 * from the last. If the nodes have lost the last, it saves the new one whole. Bases are otherwise
 * written beside the steps, so they add no lag. It outlasts outages of the cluster and the target.
 * Its state belongs to the client's loop thread.
 */
public final class Follower {
  /** How many partitions are read at a time. A base can wait, and should not slow the space. */
  private static final int STEP_WIDTH = 16;

  private static final int BASE_WIDTH = 2;

  /** A step costs a restore about as much as so many bytes of rows, however few it has. */
  private static final int STEP_WEIGHT = 64 << 10;

  /** An idle space gets a point this often, for its timers' sake. */
  private static final long IDLE_MILLIS = 60_000;

  private static final long UPKEEP_MILLIS = 60_000;
  private static final long RETRY_MILLIS = 500;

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

    void addedBase(Point base);

    /** Something has failed, and the follower goes on. It may be told on any thread. */
    void setback(String what);
  }

  private record Taken(Point point, boolean isIdle) {}

  private final ClientContext client;
  private final OpenSpace open;
  private final Archive archive;
  private final Upkeep upkeep;
  private final Options options;
  private final Executor files;
  private final Listener listener;
  private final VersionPins pins;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  private long nextNumber;
  private long lastMillis;
  private long weight;

  /** The point that the next can follow. */
  private Optional<Point> last;

  /** The base from which the steps lead to that, as far as is known. */
  private Optional<Point> base = Optional.empty();

  private BackupFile.@Nullable Head program;
  private int lostInARow;
  private boolean isKeepingUp;
  private boolean hasJustLooked;
  private long upkeepDueMillis;
  private long baseRetryMillis = Long.MIN_VALUE;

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
    upkeep = new Upkeep(archive, options.keep.toMillis());
    pins =
        new VersionPins(open, tip.newest().map(Point::holder).orElseGet(client.random::nextLong));
    nextNumber = tip.nextNumber();
    lastMillis = tip.newest().map(Point::epochMillis).orElse(0L);
    weight = tip.newest().map(Point::weight).orElse(0L);
    last = tip.last();
    upkeepDueMillis = open.partitions.millis();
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
                      follower.begin();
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

  private void begin() {
    last.ifPresent(it -> {
      var _ = pins.keep(it.number(), it.version());
    });
    var _ = KeepAlive.during(client, Timings.REPIN_MILLIS, pins::renew, () -> ended);
    takeTurn();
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
    keepUp(last.orElseThrow());
    return Math.max(
        0, options.every.toMillis() - (client.network.nanos() - askedNanos) / 1_000_000);
  }

  /** Either of two versions may be the one that has gone, and only the new one can be replaced. */
  private long failed(Throwable failure) {
    if (!Futures.isRefusal(failure, Reason.EXPIRED) || last.isEmpty()) {
      report(failure);
      return RETRY_MILLIS;
    }
    if (++lostInARow > 1) {
      listener.setback(
          "the nodes no longer have the state of %s, so the next is saved whole"
              .formatted(last.get().instant()));
      pins.forget(last.get().number());
      last = Optional.empty();
    }
    return 0;
  }

  /** Ends the follower unless the failure may pass. */
  private void report(Throwable failure) {
    switch (Futures.cause(failure)) {
      case UncheckedIOException it ->
          listener.setback("cannot save to " + archive + ": " + it.getCause());
      case BlackboardException it when mayPass(it.reason()) && !client.isClosed() ->
          listener.setback(it.getMessage());
      case Throwable other -> ended.completeExceptionally(other);
    }
  }

  private static boolean mayPass(Reason reason) {
    return switch (reason) {
      case BUSY, FULL, UNAVAILABLE, EXPIRED -> true;
      case INVALID, NOT_FOUND, TOO_LARGE, FORBIDDEN -> false;
    };
  }

  private CompletableFuture<Optional<Point>> askAndStep() {
    return onLoop(open.reads.fresh(client.settings.timeoutMillis()), this::step);
  }

  private CompletableFuture<Optional<Point>> step(Reply.Version fresh) {
    BackupFile.Head head = program;
    if (head == null || head.spec().revision() != fresh.revision()) {
      return onLoop(learnProgram(), _ -> askAndStep());
    }
    // Only now has the version closed. An earlier time would let in what was written after it.
    long epochMillis = Math.max(lastMillis + 1, client.network.epochMillis());
    return onLoop(
        onLoop(
            pins.keep(nextNumber, fresh.version()), _ -> read(head, fresh.version(), epochMillis)),
        taken ->
            taken.isIdle && epochMillis - lastMillis < IDLE_MILLIS
                ? completedFuture(Optional.empty())
                : commit(taken.point).thenApply(Optional::of));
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

  private CompletableFuture<Taken> read(BackupFile.Head head, long version, long epochMillis) {
    Optional<Point> before = last;
    SpaceSpec spec = head.spec();
    int replicas = client.knownMap().orElseThrow().replicasOf(spec.id());
    var parts = new PartWriter(archive, nextNumber, client.random.nextLong(), options.partBytes);
    return readInto(parts, new State(version, List.of()), before.map(Follower::stateOf), STEP_WIDTH)
        .thenApplyAsync(
            read -> {
              Point.Rows rows = parts.rows();
              var point =
                  new Point(
                      nextNumber,
                      epochMillis,
                      head.cluster(),
                      spec,
                      replicas,
                      version,
                      read.stamps(),
                      before.isEmpty() ? OptionalLong.empty() : OptionalLong.of(before.get().id()),
                      before.filter(it -> it.spec().program().equals(spec.program())).isPresent()
                          ? Optional.empty()
                          : Optional.of(head.jar()),
                      pins.firstHolder,
                      weight + rows.bytes() + STEP_WEIGHT,
                      before.map(Point::newestWithParts).orElse(-1L),
                      rows);
              boolean isAlike =
                  before
                      .filter(it ->
                          it.spec().revision() == spec.revision() && it.replicas() == replicas)
                      .isPresent();
              return new Taken(point, isAlike && read.isIdle() && rows.parts().isEmpty());
            },
            client.network);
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
          if (!isOwn) {
            throw new Refused(
                Reason.INVALID,
                "another follower is writing to " + archive + ", so this one stops");
          }
          nextNumber++;
          lastMillis = point.epochMillis();
          weight = point.weight();
          last = Optional.of(point);
          if (!point.isWhole()) return completedFuture(point);
          return onLoop(
              insist(() -> archive.addBase(point)), _ -> completedFuture(noteBase(point)));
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

  private Point noteBase(Point added) {
    if (base.filter(it -> it.number() > added.number()).isEmpty()) base = Optional.of(added);
    listener.addedBase(added);
    return added;
  }

  /** Starts at most one job beside the steps: a new base, or else a look at the target. */
  private void keepUp(Point point) {
    if (isKeepingUp) return;
    long nowMillis = open.partitions.millis();
    // However short the time between two looks, a base gets its turn.
    hasJustLooked = !hasJustLooked && nowMillis >= upkeepDueMillis;
    if (hasJustLooked) {
      upkeepDueMillis = nowMillis + Math.min(UPKEEP_MILLIS, options.keep.toMillis() / 2);
      beside(() -> inspect(point));
    } else if (base.filter(it -> !isOutgrown(it, point)).isEmpty()
        && nowMillis >= baseRetryMillis) {
      beside(() -> addBase(point));
    }
  }

  private boolean isOutgrown(Point old, Point point) {
    return point.weight() - old.weight() > Math.max(old.rows().bytes(), options.leastChainBytes)
        || point.epochMillis() - old.epochMillis() > options.keep.toMillis() / 2;
  }

  private void beside(Supplier<CompletableFuture<?>> job) {
    isKeepingUp = true;
    var _ =
        job.get()
            .whenCompleteAsync(
                (_, failure) -> {
                  isKeepingUp = false;
                  if (failure != null) {
                    baseRetryMillis = open.partitions.millis() + UPKEEP_MILLIS;
                    report(failure);
                  }
                },
                client.network);
  }

  private CompletableFuture<?> addBase(Point point) {
    byte[] jar = Objects.requireNonNull(program).jar();
    var parts =
        new PartWriter(archive, point.number(), client.random.nextLong(), options.partBytes);
    return Export.pinning(
            open,
            point.version(),
            () -> readInto(parts, stateOf(point), Optional.empty(), BASE_WIDTH))
        .thenApply(_ -> point.asBase(jar, parts.rows()))
        .thenCompose(whole ->
            onLoop(insist(() -> archive.addBase(whole)), _ -> completedFuture(noteBase(whole))));
  }

  /** Nothing is deleted while the newest point cannot be restored. */
  private CompletableFuture<?> inspect(Point point) {
    FileJob<Optional<Point>> job =
        () -> {
          try {
            Point found = upkeep.baseOf(point);
            upkeep.deleteOld(point);
            return Optional.of(found);
          } catch (DamageException e) {
            listener.setback(e.getMessage() + ", so a new base is saved");
            return Optional.empty();
          }
        };
    return FileJob.on(files, job)
        .thenAcceptAsync(
            found -> {
              if (base.filter(it -> it.number() > point.number()).isEmpty()) base = found;
            },
            client.network);
  }

  private <T, R> CompletableFuture<R> onLoop(
      CompletableFuture<T> first, Function<T, CompletableFuture<R>> then) {
    return first.thenComposeAsync(then, client.network);
  }
}
