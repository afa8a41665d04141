package blackboard.sim;

import static blackboard.check.Promise.FRESH;
import static blackboard.check.Promise.SERIAL;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.check.Feature;
import blackboard.check.Session;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Digest;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.program.TupleType;
import blackboard.wire.space.Found;
import blackboard.wire.space.Key;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Runs a real {@link Mirror} through the storm. As each view appears, its version is read straight
 * from the replicas. Whatever is read from that view, then or after the mirror has moved on, must
 * be the same.
 */
final class MirrorAudit {
  /** A mirror makes ten versions a second, which is too dear for the long seeds. */
  private static final int MOST_VIEWS = 80;

  private static final int VIEWS_HELD = 6;
  private static final int KEYS_FOLLOWED = 16;
  private static final Duration LONG_WAIT = Duration.ofMinutes(30);

  private record Place(TupleType table, long key) {}

  /** No fetch for the view began before {@code notBeforeNanos}, when the one before it appeared. */
  private record Shown(MirrorView view, Map<Place, List<ByteBuffer>> truth, long notBeforeNanos) {}

  private static final class Kept extends Digest {
    final Record row;

    Kept(List<Record> rows) {
      row = rows.getFirst();
    }
  }

  private final Map<TupleType, Digest.Recipe<Kept>> recipes = new HashMap<>();
  private final World world;
  private final Dice dice;
  private final SimClients clients;
  private final Session session;
  private final ReplicaSnapshots snapshots;
  private final List<TupleType> types;
  private final List<TupleType> tables;
  private final Duration timeout;

  /** Every key that has had a row, so that a row which lingers is looked for too. */
  private final Set<Place> places = new LinkedHashSet<>();

  private final List<Shown> held = new ArrayList<>();
  private Optional<Mirror> running = Optional.empty();
  private int viewCount;
  private long lastShownNanos;
  private boolean stopped;

  /** Whether the mirror follows only what it holds, and the reader moves between partitions. */
  private boolean roams;

  /** Those whose keys the reader has dropped, and does not read for now. */
  private final BitSet shunned = new BitSet();

  MirrorAudit(
      World world,
      SimClients clients,
      Session session,
      ReplicaSnapshots snapshots,
      List<TupleType> types) {
    this.world = world;
    this.dice = world.dice();
    this.timeout = dice.pick(Session.PATIENCE);
    this.clients = clients;
    this.session = session;
    this.snapshots = snapshots;
    this.types = types;
    this.tables = types.stream().filter(type -> !type.isBag()).toList();
  }

  void start() {
    if (tables.isEmpty()) {
      return;
    }
    lastShownNanos = clients.process.nanos();
    world.demand(
        clients
            .insist(() -> open(session.any().within(timeout)))
            .thenApply(Optional::of)
            .exceptionallyCompose(failure -> emptyIfExcused(failure, _ -> false)),
        opened -> {
          running = opened;
          if (stopped) {
            stop();
          } else {
            Mirror mirror = opened.orElseThrow();
            if (dice.nextBoolean()) {
              mirror.releaseViewsAfter(Duration.ofMillis(dice.nextInt(300)));
            }
            roams = dice.nextBoolean();
            if (roams) {
              mirror.followOnlyHeldPartitions();
            }
            follow(mirror, mirror.latest());
            askForFresh(mirror);
          }
        });
  }

  void stop() {
    stopped = true;
    running.ifPresent(Mirror::close);
  }

  private CompletableFuture<Mirror> open(AsyncSpace space) {
    // Half are so small that they evict all the time.
    long bytes = dice.nextBoolean() ? dice.spread(500, 20_000) : 1 << 30;
    List<Class<? extends Record>> classes = new ArrayList<>();
    tables.forEach(table -> classes.add(classOf(table)));
    return Mirror.open(space, bytes, classes, clients.process);
  }

  private static Class<? extends Record> classOf(TupleType table) {
    return table.recordClass().asSubclass(Record.class);
  }

  private void follow(Mirror mirror, MirrorView view) {
    if (mirror.followedPartitionCount() < snapshots.spec().partitions()) {
      world.coverage().count("mirror: views with a partition at rest");
    }
    show(view);
    if (++viewCount == MOST_VIEWS) {
      stop();
      return;
    }
    world.demand(
        mirror
            .atLeast(view.version() + 1, LONG_WAIT)
            .handle((next, _) -> Optional.ofNullable(next)),
        next -> {
          if (!stopped) {
            follow(
                mirror,
                next.orElseThrow(() -> new SimulationFailure("the mirror stopped following")));
          }
        });
  }

  private void show(MirrorView view) {
    long notBeforeNanos = lastShownNanos;
    lastShownNanos = clients.process.nanos();
    Map<Place, List<ByteBuffer>> truth = new HashMap<>();
    try {
      for (TupleType table : tables) {
        for (Found row : snapshots.scanAll(view.version(), table.id(), false)) {
          Key key = row.position().key();
          Place place = new Place(table, key.high());
          if (key.low() == 0) {
            places.add(place);
            truth.computeIfAbsent(place, _ -> new ArrayList<>()).add(ByteBuffer.wrap(row.bytes()));
          }
        }
      }
      checkParked(view);
    } catch (ReplicaSnapshots.UnavailableException _) {
      world.coverage().count("mirror: no replica had a view's version");
      return;
    }
    world.coverage().count("mirror: views checked");
    held.add(new Shown(view, truth, notBeforeNanos));
    if (held.size() > VIEWS_HELD) {
      held.remove(dice.nextInt(held.size() - 1));
    }
    if (roams) {
      roam(view);
    }
    List<Place> known = places.stream().filter(place -> !shunned.get(partitionOf(place))).toList();
    // A key is sent its rows only while it is held, so some are read in every view.
    known.stream().limit(KEYS_FOLLOWED).forEach(place -> read(held.getLast(), place));
    for (int i = Math.min(8, known.size()); i > 0; i--) {
      read(dice.chance(0.7) ? held.getLast() : dice.pick(held), dice.pick(known));
    }
  }

  private void roam(MirrorView view) {
    for (int partition = 0; partition < snapshots.spec().partitions(); partition++) {
      if (dice.chance(shunned.get(partition) ? 0.15 : 0.3)) {
        shunned.flip(partition);
      }
    }
    for (Place place : places) {
      if (shunned.get(partitionOf(place))) {
        view.evict(classOf(place.table), place.key);
      }
    }
  }

  private int partitionOf(Place place) {
    return place.table.partitionOf(new Key(place.key, 0), snapshots.spec().partitions());
  }

  /** Only a run has an exact count. A snapshot shows a leased tuple as it does a parked one. */
  private void checkParked(MirrorView view) {
    if (!session.any().schema().inRuns()) {
      return;
    }
    long least = 0;
    long most = 0;
    for (TupleType type : types) {
      if (type.isBag()) {
        int aside =
            snapshots.scanAll(view.version(), type.id(), false).size()
                - snapshots.scanAll(view.version(), type.id(), true).size();
        most += aside;
        least += session.hasLeased() && type.merge() == null ? 0 : aside;
      }
    }
    String truth = least == most ? "" + most : least + " to " + most;
    session.verdict.check(
        SERIAL,
        least <= view.parked() && view.parked() <= most,
        () ->
            "run %d was announced with %d parked tasks, and has %s"
                .formatted(view.version(), view.parked(), truth));
  }

  /** Keys share so few numbers that some displace each other. */
  private void checkDigest(Shown shown, Place place) {
    Digest.Recipe<Kept> recipe =
        recipes.computeIfAbsent(
            place.table,
            table ->
                new Digest.Recipe<>(
                    List.of(classOf(table)), key -> Math.floorMod(key, KEYS_FOLLOWED), Kept::new));
    Kept kept = shown.view.digest(recipe, place.key);
    if (kept != null) {
      world.coverage().count("mirror: digests checked");
      session.verdict.check(
          SERIAL,
          shown
              .truth
              .getOrDefault(place, List.of())
              .contains(ByteBuffer.wrap(place.table.codec().encode(kept.row))),
          () ->
              "a mirror's digest at %s is not of version %d"
                  .formatted(place, shown.view.version()));
    }
  }

  private void read(Shown shown, Place place) {
    checkDigest(shown, place);
    var rows = shown.view.load(classOf(place.table), place.key);
    String kind =
        (rows.isDone() ? "hit" : "miss") + (shown.equals(held.getLast()) ? "" : " in an old view");
    world.demand(
        rows.thenApply(Optional::of)
            .exceptionallyCompose(
                failure -> emptyIfExcused(failure, reason -> mayRefuse(shown, place, reason))),
        found ->
            found.ifPresent(view -> {
              List<ByteBuffer> bytes = new ArrayList<>();
              view.forEach(row -> bytes.add(ByteBuffer.wrap(place.table.codec().encode(row))));
              world.coverage().count("mirror: " + kind);
              session.reach(Feature.MIRROR);
              session.verdict.check(
                  SERIAL,
                  bytes.equals(shown.truth.getOrDefault(place, List.of())),
                  () ->
                      "a mirror's view of version %d has other rows at %s than the snapshot"
                          .formatted(shown.view.version(), place));
            }));
  }

  /** A miss ends only when its time is up, or if a replica no longer has the version. */
  private boolean mayRefuse(Shown shown, Place place, Reason reason) {
    world.coverage().count("mirror: a miss was refused as " + reason);
    long millis = (clients.process.nanos() - shown.notBeforeNanos) / Timeline.MILLIS;
    return switch (reason) {
      case EXPIRED -> snapshots.hasRefusedAsDropped(partitionOf(place), shown.view.version());
      case BUSY, UNAVAILABLE -> millis >= timeout.toMillis();
      case FULL, INVALID, NOT_FOUND, TOO_LARGE, FORBIDDEN -> false;
    };
  }

  /** Once the audit has stopped, its space may be dropped under the calls that are still out. */
  private <T> CompletableFuture<Optional<T>> emptyIfExcused(
      Throwable failure, Predicate<Reason> excused) {
    return stopped || Session.reason(failure).filter(excused).isPresent()
        ? completedFuture(Optional.empty())
        : failedFuture(failure);
  }

  /** The wait is often longer than the space's timeout, which must not cut it short. */
  private void askForFresh(Mirror mirror) {
    if (stopped) {
      return;
    }
    long acknowledged = session.acknowledgedVersion();
    long waitMillis = dice.spread(10, 10_000);
    long beganNanos = clients.process.nanos();
    world.demand(
        mirror
            .fresh(Duration.ofMillis(waitMillis))
            .thenApply(Optional::of)
            .exceptionallyCompose(failure -> emptyIfExcused(failure, Reason.UNAVAILABLE::equals))
            .thenCompose(view -> {
              long millis = (clients.process.nanos() - beganNanos) / Timeline.MILLIS;
              if (view.isPresent()) {
                session.verdict.check(
                    FRESH,
                    view.get().version() >= acknowledged,
                    () -> "a fresh view was older than a write to version " + acknowledged);
              } else if (!stopped && millis < waitMillis) {
                throw new SimulationFailure(
                    "a wait of %d ms ended after %d".formatted(waitMillis, millis));
              }
              world.coverage().count(view.isPresent() ? "mirror: fresh" : "mirror: wait ran out");
              return stopped ? completedFuture(true) : clients.sleep(dice.spread(50, 2000));
            }),
        _ -> askForFresh(mirror));
  }
}
