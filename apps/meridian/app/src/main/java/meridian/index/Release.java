package meridian.index;

import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Parked;
import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.graph.Graph;
import meridian.graph.Pace;
import meridian.graph.SplitMap;
import meridian.graph.TrafficRow;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Chore;
import meridian.rules.Define;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Releases;
import meridian.rules.Roster;
import meridian.rules.Steer;
import meridian.rules.Switch;

/**
 * Builds a graph's index beside the one that a space serves, carries traffic and origins over, and
 * switches. It does not care where the graph came from. Only the last step changes any answer, and
 * the rules take that one whole, so this may die at any point.
 */
final class Release {
  private static final String MATCHING = "matching the served map's vertices";
  private static final long CACHE_BYTES = 64 << 20;
  private static final Duration WAIT = Duration.ofMinutes(2);
  private static final int BEAT_SECONDS = 20;
  private static final int ROSTER_PART = 20_000;
  private static final int MOST_SWITCHES = 100;
  private static final int MOST_PARKED = 10_000;
  private static final int CHANGES_PER_PAGE = 100_000;

  /** Few, so that the served map's runs stay short. */
  private static final int BATCHES_IN_FLIGHT = 4;

  private static final int CELLS_PER_RUN = 1000;

  /** About the pace at which a service fetches a map, which it starts when that is built. */
  private static final long EDGES_WARMED_PER_SECOND = 2_000_000;

  private static final long LONGEST_WARMING_SECONDS = 60;

  private record State(long run, Catalog served, Releases releases) {}

  private final Space space;
  private final Mirror mirror;
  private final Headroom headroom;
  private final Assembly.Plan plan;
  private final Loader.Job job;
  private final Consumer<String> progress;
  private final long loader = UUID.randomUUID().getLeastSignificantBits();
  private final Catalog old;
  private final Succession succession;
  private final OriginCarrier origins;

  /** The parts of the next map's roster that have been written. */
  private final List<Record> roster = new ArrayList<>();

  private Release(
      Space space,
      Mirror mirror,
      Headroom headroom,
      Assembly.Plan plan,
      Loader.Job job,
      Consumer<String> progress) {
    this.space = space;
    this.mirror = mirror;
    this.headroom = headroom;
    this.plan = plan;
    this.job = job;
    this.progress = progress;
    progress.accept(MATCHING);
    old = state().served();
    if (job.sourceMap().orElse(old.map()) != old.map()) {
      throw new BadInputException("this load changed nothing: another has replaced the map since");
    }
    succession =
        new Succession(
            job.graph(),
            space.scan(Match.of(Places.class)).filter(places -> old.has(places.cell())),
            job.columns(),
            new Pace(progress, MATCHING, old.vertexCount()));
    origins = new OriginCarrier(space, old.map(), succession, job.origins());
  }

  /** Returns once the new map is served. */
  static void run(
      Space space,
      Headroom headroom,
      Assembly.Plan plan,
      Loader.Job job,
      Consumer<String> progress) {
    try (Mirror mirror = space.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      new Release(space, mirror, headroom, plan, job, progress).run(job.leftovers());
    }
  }

  private void run(Leftovers leftovers) {
    // What a failed task holds can be carried over only if it is applied first.
    space.retryAll();
    State before = state();
    long map = before.releases().lastMap() + 1;
    int firstCell = freeCells(before);
    var next = new Register(job.graph(), origins.wanted(Leftovers.IGNORED), map, job.columns());
    space.write(new Steer(new Steer.Begin(map, loader, firstCell + plan.cellCount())));
    own(map);
    ScheduledExecutorService beats =
        Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
    var _ =
        beats.scheduleWithFixedDelay(
            () -> {
              var _ = space.async().write(new Steer(new Steer.Beat(map)));
            },
            BEAT_SECONDS,
            BEAT_SECONDS,
            TimeUnit.SECONDS);
    Catalog catalog;
    try {
      Graph whole = job.graph().map();
      SplitMap split = whole == null ? null : whole.split();
      headroom.requireRoomFor(
          split == null ? plan.overview().edgeCount() : split.graph().edgeCount());
      listOldMap();
      catalog = upload(next, firstCell);
      long warmNanos = System.nanoTime() + warmingNanos();
      handOver(next);
      while (warmNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(warmNanos - System.nanoTime());
      }
      switchTo(catalog, next);
    } catch (RuntimeException e) {
      abandon(map, e);
      throw e;
    } finally {
      beats.shutdownNow();
    }
    discardOldFailures(catalog, leftovers);
    origins.eraseBefore(map);
    origins.wanted(leftovers);
    reportTraffic(leftovers);
  }

  /** Numbers go round, so a late write for a deleted map finds no cell of a newer one. */
  private int freeCells(State state) {
    int count = plan.cellCount();
    int after = Math.max(state.releases().nextCell(), Names.number(old.root()) + 1);
    int first = after + count > Names.MAX_CELLS ? 0 : after;
    List<Catalog> kept = new ArrayList<>(List.of(old));
    for (Releases.Retired retired : state.releases().retired()) {
      space.read(Match.of(Catalog.class).at(Catalog.spareKey(retired.map()))).ifPresent(kept::add);
    }
    if (kept.stream()
        .anyMatch(map -> first <= Names.number(map.root()) && first + count > map.firstCell())) {
      throw new BadInputException(
          "the space has no run of %,d free cell numbers beside the maps that it holds; load into another with --space"
              .formatted(count));
    }
    return first;
  }

  /** Adds to the next map's roster, which must know of a tuple before that is written. */
  private synchronized void list(Register next, long[] cells) {
    long[] keys = roster.isEmpty() ? next.keys() : new long[0];
    List<Record> parts = roster(next.map(), roster.size(), cells, keys);
    if (!parts.isEmpty()) {
      roster.addAll(parts);
      space.write(parts);
    }
  }

  private static List<Record> roster(long map, long firstPart, long[] cells, long[] keys) {
    return IntStream.range(0, Math.ceilDiv(Math.max(cells.length, keys.length), ROSTER_PART))
        .<Record>mapToObj(i -> new Roster(map, firstPart + i, part(cells, i), part(keys, i)))
        .toList();
  }

  private static long[] part(long[] all, int part) {
    return Arrays.stream(all).skip((long) part * ROSTER_PART).limit(ROSTER_PART).toArray();
  }

  /** A first load writes neither a roster nor a spare catalog. */
  private void listOldMap() {
    if (old.map() == 0) {
      long[] keys = Register.keys(0, old.firstIds().length);
      space.write(roster(0, 0, succession.oldCells(), keys));
      space.write(old.at(Catalog.spareKey(0)));
    }
  }

  private Catalog upload(Register next, int firstCell) {
    Upload upload =
        new Upload(
            tuples -> {
              headroom.check();
              return space.async().write(tuples);
            },
            BATCHES_IN_FLIGHT);
    Depot depot =
        new Depot() {
          @Override
          public <T> T save(long[] cells, Function<Consumer<Record>, T> maker) {
            list(next, cells);
            return upload.all(maker);
          }
        };
    Catalog catalog = new Assembly(plan, next, depot, progress).build(firstCell).orElseThrow();
    own(next.map());
    space.write(catalog.at(Catalog.spareKey(next.map())));
    return catalog;
  }

  private long warmingNanos() {
    long millis = plan.overview().edgeCount() * 1000L / EDGES_WARMED_PER_SECOND;
    return Duration.ofMillis(Math.min(millis, LONGEST_WARMING_SECONDS * 1000)).toNanos();
  }

  private void handOver(Register next) {
    progress.accept("carrying traffic over");
    long[] cells = succession.oldCells();
    for (int first = 0; first < cells.length; first += CELLS_PER_RUN) {
      space.write(
          LongStream.of(cells)
              .skip(first)
              .limit(CELLS_PER_RUN)
              .mapToObj(cell -> new Chore(cell, new Chore.HandOver(succession.of(cell, next))))
              .toList());
      own(next.map());
    }
  }

  private void switchTo(Catalog catalog, Register next) {
    long map = next.map();
    origins.catchUp(next);
    space.write(new Steer(new Steer.Notice(map)));
    progress.accept("switching");
    for (int attempts = 0; attempts < MOST_SWITCHES; ) {
      State state = own(map);
      if (state.run() + 1 < state.releases().building(map).orElseThrow().earliestRun()) {
        space.write(Steer.NOTHING);
        continue;
      }
      attempts++;
      if (origins.catchUp(next)) {
        refuseIfFailed(catalog);
        boolean inTiers = plan.partitions().shares().size() > 1;
        long run =
            space.write(new Switch(catalog, state.releases().originChanges(), inTiers)).version();
        if (state().served().map() == map) {
          progress.accept("the new map is served from run " + run);
          return;
        }
      }
    }
    throw new BadInputException(
        "origins kept changing, so the old map is still served; load again when they rest");
  }

  /** The state now, in which this load must still be the one that builds. */
  private State own(long map) {
    State state = state();
    if (state.served().map() != old.map()
        || state.releases().building(map).filter(next -> next.loader() == loader).isEmpty()) {
      throw new BadInputException(
          "this load changed nothing: another has begun since, or it was silent for minutes");
    }
    return state;
  }

  private State state() {
    return read(
        view -> new State(view.version(), RoadIndex.of(view).catalog(), RoadIndex.releases(view)));
  }

  private <T> T read(Function<MirrorView, T> reader) {
    return read(mirror, reader);
  }

  static <T> T read(Mirror mirror, Function<MirrorView, T> reader) {
    try {
      return mirror.fresh(WAIT).thenCompose(view -> view.compute(reader)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** A release mends an old map whose tasks have failed, but must not serve a new one like it. */
  private void refuseIfFailed(Catalog catalog) {
    for (Parked.Task task : space.parked(MOST_PARKED).tasks()) {
      if (!isOld(task, catalog)) {
        throw new BadInputException(
            "the old map is still served, because a task of the rule '%s' has failed: %s"
                .formatted(task.rule(), task.error()));
      }
    }
  }

  private static boolean isOld(Parked.Task task, Catalog next) {
    return switch (task.trigger()) {
      case Change change -> !next.has(change.cell());
      case Define define -> !RoadIndex.isOf(next.map(), define.origin());
      default -> false;
    };
  }

  private void discardOldFailures(Catalog served, Leftovers leftovers) {
    long count =
        discard(task -> {
          if (task.trigger() instanceof Change change && old.has(change.cell())) {
            read(view -> rowsOf(change, new Tables.Mirrored(view))).forEach(leftovers::failed);
          }
          return isOld(task, served);
        });
    if (count > 0) {
      progress.accept("discarded %,d failed tasks of the old map".formatted(count));
    }
  }

  private static List<TrafficRow> rowsOf(Change change, Tables tables) {
    if (!(change.edit() instanceof Edit.Traffic(long[] from, long[] to, int[] weights))) {
      return List.of();
    }
    return IntStream.range(0, weights.length)
        .filter(i -> tables.standsForSegment(from[i], to[i]))
        .mapToObj(i -> new TrafficRow(tables.id(from[i]), tables.id(to[i]), weights[i]))
        .toList();
  }

  /** Discards the parked tasks that pass a test, and counts them. */
  private long discard(Predicate<Parked.Task> test) {
    for (long count = 0; ; space.freshVersion()) {
      List<Parked.Task> tasks = space.parked(MOST_PARKED).tasks().stream().filter(test).toList();
      if (tasks.isEmpty()) {
        return count;
      }
      tasks.forEach(task -> space.discard(task.id()));
      count += tasks.size();
    }
  }

  /** The roster goes again because the rules may have deleted it while tuples were still coming. */
  private void abandon(long map, RuntimeException cause) {
    try {
      Space brief = space.within(Duration.ofSeconds(10));
      brief.write(roster);
      brief.write(new Steer(new Steer.Abandon(map)));
      if (brief.freshVersion().parked() > 0 && state().served().map() == old.map()) {
        // Any parked task stops lookups, even one of a map that nobody will see.
        discard(task ->
            task.trigger() instanceof Change change
                ? !old.has(change.cell())
                : task.trigger() instanceof Chore);
      }
    } catch (BlackboardException e) {
      // The rules notice the silence and do the same.
      cause.addSuppressed(e);
    }
  }

  /** The retired map keeps its weights as they were at the switch. */
  private void reportTraffic(Leftovers leftovers) {
    progress.accept("listing what does not fit the new map");
    OptionalLong next = OptionalLong.empty();
    do {
      OptionalLong start = next;
      ChangePage page =
          read(view -> RoadIndex.ofSpare(view, old.map()).changes(start, CHANGES_PER_PAGE));
      page.rows().stream()
          .filter(row -> !succession.keepsEdge(row.from(), row.to()))
          .forEach(leftovers::traffic);
      next = page.next();
    } while (next.isPresent());
  }
}
