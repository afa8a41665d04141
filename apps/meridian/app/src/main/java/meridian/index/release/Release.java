package meridian.index.release;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Parked;
import blackboard.client.Saved;
import blackboard.client.Space;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.graph.Pace;
import meridian.graph.StoredMap;
import meridian.index.DataLoss;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.Standings;
import meridian.index.build.Assembly;
import meridian.index.build.Depot;
import meridian.index.build.Register;
import meridian.index.load.Loader;
import meridian.index.load.Permit;
import meridian.index.load.Upload;
import meridian.index.traffic.TrafficBatch;
import meridian.rules.BuildStart;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Chore;
import meridian.rules.Define;
import meridian.rules.Dismantler;
import meridian.rules.FeedTime;
import meridian.rules.Flush;
import meridian.rules.Gates;
import meridian.rules.Geography;
import meridian.rules.Incident;
import meridian.rules.Names;
import meridian.rules.Overlap;
import meridian.rules.Places;
import meridian.rules.Releases;
import meridian.rules.Roster;
import meridian.rules.Steer;
import meridian.rules.Successors;
import meridian.rules.Switch;
import meridian.rules.Unloading;
import meridian.rules.Unreported;

/**
 * Builds a graph's index beside the one that a space serves, carries traffic and origins over, and
 * switches. It does not care where the graph came from. Only the last step changes any answer, and
 * the rules take that one whole, so this may die at any point.
 *
 * <p>Cell numbers go round, so two loaders may have the same. The later one therefore shuts out all
 * earlier ones, and deletes what they left, before it writes a cell. The rules judge a {@link
 * Steer} that starts or keeps up a map, and a {@link Switch}. All else goes through the {@link
 * Permit}.
 */
public final class Release {
  public static final String SHUTTING_OUT = "shutting out an earlier release";
  private static final String MATCHING = "matching the served map's vertices";
  private static final long CACHE_BYTES = 64 << 20;
  static final Duration WAIT = Duration.ofMinutes(2);
  private static final int BEAT_SECONDS = 20;
  private static final int ROSTER_PART = 20_000;

  /** So many nodes get one batch of the upload at a time, since each saves a replica of it. */
  private static final int NODES_PER_BATCH = 3;

  private static final int MOST_BATCHES_IN_FLIGHT = 16;
  private static final int LEAST_CELLS_PER_RUN = 512;

  /** A joint run is slower than others, so the gates may hold this many relays before one. */
  private static final int MOST_HELD = 10_000;

  /** How soon a loader that the rules have given up stops its upload. */
  private static final long OWNING_NANOS = Duration.ofSeconds(1).toNanos();

  /** The graph was read back from a map that is no longer served. */
  public static final class SourceReplaced extends RuntimeException {
    private static final long serialVersionUID = 1;

    SourceReplaced() {
      super("this load changed nothing: another has replaced the map since");
    }
  }

  record State(long run, Catalog served, Releases releases) {
    static State in(MirrorView view) {
      return new State(view.version(), RoadIndex.of(view).catalog(), RoadIndex.releases(view));
    }

    /** A later release may have retired the map already. */
    boolean hasServed(long map) {
      return served.map() == map || releases.retirement(map).isPresent();
    }
  }

  private final Blackboard cluster;
  private final Space space;
  private final Permit permit;
  private final Mirror mirror;
  private final Settings settings;
  private final ReleaseRoom headroom;
  private final Assembly.Plan plan;
  private final Loader.Job job;
  private final Consumer<String> progress;
  private final long loader = UUID.randomUUID().getLeastSignificantBits();
  private final long map;
  private final int firstCell;
  private final Catalog old;
  private final BuildStart start;

  private int rosterParts;
  private boolean lacksIncidents;
  private boolean isSwitchInDoubt;

  private long ownedNanos = System.nanoTime();

  private Release(
      Blackboard cluster,
      Space space,
      Mirror mirror,
      Settings settings,
      Assembly.Plan plan,
      Loader.Job job,
      long turn,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.space = space;
    permit = new Permit(cluster, space, this::requireLast);
    this.mirror = mirror;
    this.settings = settings;
    headroom = settings.headroom();
    this.plan = plan;
    this.job = job;
    this.progress = progress;
    State before;
    State after = state();
    // An earlier loader may begin, or switch, between this one's look and its own beginning.
    do {
      before = after;
      if (before.releases().hasOvertaken(turn, before.run())) {
        throw superseded();
      }
      if (job.source().isPresent() && job.source().get().map() != before.served().map()) {
        throw new SourceReplaced();
      }
      var numbers = MapNumbers.at(before.run(), before.releases(), space.spec().firstVersion());
      long wanted = numbers.map(settings.leastMap());
      int end =
          numbers.firstCell(plan.cellCount(), MeridianSpace.keptMaps(space, before.served()))
              + plan.cellCount();
      settings.deployRules();
      read(mirror, DataLoss::missingStart).forEach(space::write);
      if (settings.mayOverlap(space, before.served())) {
        space.write(new Overlap(Catalog.KEY, loader));
      }
      space.write(new Steer(new Steer.Begin(wanted, loader, end), turn));
      after = state();
      if (after.releases().lastMap() < wanted
          && !after.releases().hasOvertaken(turn, after.run())) {
        throw new BadInputException("this load could not begin; 'blackboard parked' says why");
      }
    } while (!isBuilding(after.releases()) || after.served().map() != before.served().map());
    old = after.served();
    map = after.releases().lastMap();
    start = new BuildStart(map, after.run());
    firstCell = after.releases().nextCell() - plan.cellCount();
  }

  /**
   * Returns once the new map is served.
   *
   * @param turn the run at which the loader started; one that started later wins
   */
  public static void run(
      Blackboard cluster,
      Space space,
      Settings settings,
      Assembly.Plan plan,
      Loader.Job job,
      long turn,
      Consumer<String> progress) {
    try (Mirror mirror = space.mirror(CACHE_BYTES, LeftTraffic.TABLES)) {
      new Release(cluster, space, mirror, settings, plan, job, turn, progress).run(job.leftovers());
    }
  }

  private void run(Leftovers leftovers) {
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
    OriginCarrier origins;
    try {
      if (map >= Catalog.FIRST_MAP_BEHIND_NEW_DOORS) {
        // Now that it has begun, the rules refuse traffic that would pass this map's doors by.
        settings.deployRules();
      }
      shutOutEarlierLoaders();
      Settlement.makeUp(cluster, space, mirror, leftovers, progress);
      // What a failed task holds can be carried over only if it is applied first.
      space.retryAll();
      permit.save(List.of(start));
      if (MeridianSpace.has(space, Geography.class)) {
        permit.save(List.of(plan.overview().geography(map)));
      }
      boolean hasLostData = read(mirror, DataLoss::affects);
      if (hasLostData) {
        progress.accept("matching the closures to the incidents, after a loss of data");
        new IncidentRepair(space, mirror, old, Incident::ends).run();
      } else {
        new StrayEdges(space, mirror, old).drop(leftovers);
      }
      VertexMatching succession = match();
      origins = new OriginCarrier(space, old.map(), succession, job.origins());
      var next = new Register(job.graph(), origins.wanted(Leftovers.IGNORED), map, job.columns());
      StoredMap whole = job.graph().map();
      headroom.requireRoomFor(
          whole == null ? plan.overview().edgeCount() : whole.split().edgeCount(),
          space.readAll(Match.of(FeedTime.class).at(Catalog.KEY)).stream()
              .anyMatch(it -> it.kind() == FeedTime.ANNOTATED),
          space
              .scan(Match.of(Incident.class))
              .mapToLong(it -> 1 + it.cells().length + it.ends().length / 2)
              .sum());
      listOldMap(succession);
      Catalog catalog = upload(next);
      awaitServices();
      carryOver(succession, next);
      switchTo(catalog, next, origins, hasLostData);
    } catch (RuntimeException e) {
      if (abandon(e) || !isSwitchInDoubt) {
        throw e;
      }
      throw new BadInputException(
          "the switch had been ordered, so it has happened or may still happen; run the load again to be sure of it. The load failed: "
              + e.getMessage());
    } finally {
      beats.shutdownNow();
    }
    var settlement = new Settlement(cluster, space, mirror, old, leftovers, progress);
    try {
      // An old cell that had failed, or was lost, may have passed on a block but not its end.
      if (lacksIncidents) {
        settlement.repairIncidents();
        space.write(start);
      }
      applySettings();
    } finally {
      origins.wanted(leftovers);
      settlement.run();
    }
  }

  /** None is left if the last one has switched and settled, since it shut out all before it. */
  private void shutOutEarlierLoaders() {
    if (map == old.map() + 1 && space.count(Match.of(Unreported.class)) == 0) {
      return;
    }
    progress.accept(SHUTTING_OUT);
    own();
    permit.fence();
    permit.renew();
    List<Steer> abandons =
        space
            .scan(Match.of(Roster.class))
            .map(Roster::map)
            .filter(given -> given > old.map() && given < map)
            .distinct()
            .map(given -> new Steer(new Steer.Abandon(given)))
            .toList();
    abandons.forEach(abandon -> permit.save(List.of(abandon)));
    own();
  }

  private void applySettings() {
    try {
      settings.apply(
          () -> {
            if (state().served().map() != map) {
              throw new BadInputException(
                  "a later release has replaced the new map already, so this one leaves the replicas and tiers alone");
            }
          },
          progress);
    } catch (BlackboardException e) {
      throw new BadInputException(
          "the new map is served, but the tiers or replicas may be as they were: "
              + e.getMessage());
    }
  }

  private VertexMatching match() {
    progress.accept(MATCHING);
    boolean hasSamePlaces = read(mirror, view -> Renumbering.haveSamePlaces(old.map(), map, view));
    return new VertexMatching(
        job.graph(),
        space.scan(Match.of(Places.class)).filter(places -> old.has(places.cell())),
        hasSamePlaces,
        job.columns(),
        new Pace(progress, MATCHING, old.vertexCount()));
  }

  /**
   * Adds to the next map's roster, which must know of a tuple before that is written. Returns the
   * run of that.
   */
  private synchronized long list(Register next, long[] cells) {
    long[] keys = rosterParts == 0 ? next.keys() : new long[0];
    List<Record> parts = roster(next.map(), rosterParts, cells, keys);
    ownLately();
    rosterParts += parts.size();
    return permit.save(parts);
  }

  private static List<Record> roster(long map, long firstPart, long[] cells, long[] keys) {
    return IntStream.range(0, Math.ceilDiv(Math.max(cells.length, keys.length), ROSTER_PART))
        .<Record>mapToObj(i -> Roster.of(map, firstPart + i, part(cells, i), part(keys, i)))
        .toList();
  }

  private static long[] part(long[] all, int part) {
    return Arrays.stream(all).skip((long) part * ROSTER_PART).limit(ROSTER_PART).toArray();
  }

  /** A first load writes neither a roster nor a spare catalog. */
  private void listOldMap(VertexMatching succession) {
    if (old.map() == 0) {
      long[] keys = Register.keys(0, old.firstIds().length);
      permit.save(roster(0, 0, succession.oldCells(), keys));
      permit.save(List.of(old.at(Catalog.spareKey(0))));
    }
  }

  private CompletableFuture<Saved> send(List<Record> tuples) {
    ownLately();
    return headroom.admit(
        tuples.stream().mapToLong(this::bytesOf).sum(), () -> permit.write(tuples));
  }

  private long bytesOf(Record tuple) {
    return space.async().type(tuple.getClass().getSimpleName()).codec().encode(tuple).length;
  }

  private Catalog upload(Register next) {
    var writer = new RestingWriter(this::send, System::nanoTime, Release::after);
    int batches = cluster.client().map().join().staying() / NODES_PER_BATCH;
    var upload = new Upload(writer::write, Math.clamp(batches, 1, MOST_BATCHES_IN_FLIGHT));
    try {
      return upload(next, upload);
    } finally {
      // A batch that came after the map was given up would stay for good.
      upload.stop();
    }
  }

  private Catalog upload(Register next, Upload upload) {
    Depot depot =
        new Depot() {
          @Override
          public <T> T save(long[] cells, Function<Consumer<Record>, T> maker) {
            // A write to a later tier could otherwise get an earlier run than the roster.
            space.latestVersion(list(next, cells), WAIT);
            return upload.all(maker);
          }
        };
    Catalog catalog = new Assembly(plan, next, depot, progress).build(firstCell).orElseThrow();
    if (job.source().isPresent()) {
      // A map that was given up during its upload has parts of cells, on which work would fail.
      // One that is given up after this look is deleted whole, and work for it is dropped.
      own();
      unload(TrafficBatch.of(job.source().get().unloading(), next).tuples(), upload);
    }
    // The carried rows take other channels, so these must be in a finished run before them.
    own();
    permit.save(List.of(catalog.at(Catalog.spareKey(next.map()))));
    return catalog;
  }

  private static void unload(List<Record> changes, Upload upload) {
    upload.all(changes.stream().map(it -> new Unloading((Change) it)));
  }

  private void awaitServices() {
    progress.accept("letting the services fetch the new map");
    new FetchWait(this::fetchingNote, System::nanoTime, time -> after(time).join())
        .await(plan.overview().edgeCount());
  }

  private static CompletableFuture<?> after(Duration time) {
    return new CompletableFuture<>().completeOnTimeout(true, time.toNanos(), TimeUnit.NANOSECONDS);
  }

  private Optional<FeedTime> fetchingNote() {
    own();
    return read(mirror, view -> view.at(FeedTime.class, Catalog.KEY).find(FeedTime.FETCHING));
  }

  private void carryOver(VertexMatching succession, Register next) {
    progress.accept("carrying traffic over");
    int perRun = Math.max(LEAST_CELLS_PER_RUN, Dismantler.cellsPerRun(old));
    for (long[] cells : CellBatches.of(succession.oldCells(), perRun)) {
      long run =
          new Upload(this::send)
              .whole(
                  LongStream.of(cells)
                      .<Record>mapToObj(cell ->
                          new Chore(
                              cell,
                              new Chore.HandOver(
                                  succession.of(cell, next, job.source().isPresent()))))
                      .toList());
      requireOwn(stateAfter(run));
      if (space.count(Match.of(Gates.Held.class)) > MOST_HELD) {
        // The joint run is the one after the request's.
        requireOwn(stateAfter(space.write(new Flush(Optional.empty())).version() + 1));
      }
    }
  }

  private void switchTo(
      Catalog catalog, Register next, OriginCarrier origins, boolean hasLostData) {
    // What has failed since the hand-over can be carried only if it is applied before the switch.
    space.retryAll();
    var incidents = new IncidentCarrier(space, new Renumbering(mirror, old, catalog), permit);
    incidents.run();
    origins.catchUp(next, permit);
    space.write(new Steer(new Steer.Notice(map)));
    progress.accept("switching");
    boolean inTiers = plan.blueprint().tiers() > 1;
    State state =
        new SwitchOrders(
                map,
                () -> stateAfter(space.write(Steer.NOTHING).version()),
                () -> origins.catchUp(next, permit),
                originChanges -> {
                  announceOrder();

                  List<Parked.Task> failed = space.parked(Settlement.MOST_PARKED).tasks();
                  refuseIfFailed(failed, catalog);
                  if (hasLostData || !failed.isEmpty()) {
                    lacksIncidents = true;
                    space.write(new BuildStart(map, start.run(), true));
                  }
                  space.write(new Switch(catalog, originChanges, inTiers));
                })
            .carryOut();
    refuseAfterLoss(state);
    long run =
        state.releases().retirement(old.map()).map(Releases.Retired::lastRun).orElse(state.run());
    isSwitchInDoubt = false;
    progress.accept("the new map is served from run " + run);
  }

  private void announceOrder() {
    if (!isSwitchInDoubt) {
      isSwitchInDoubt = true;
      progress.accept("ordering the switch, which may still happen if this load stops");
    }
  }

  /** Throws unless this load is still the one that builds. */
  private void own() {
    requireOwn(state());
  }

  /** The loss may have taken parts of the new map too. */
  private void refuseAfterLoss(State state) {
    if (space.spec().mayHaveLostData(start.run(), state.run())) {
      throw new BadInputException("a loss of data was accepted during this load; run it again");
    }
  }

  private void requireOwn(State state) {
    refuseAfterLoss(state);
    if (!isBuilding(state.releases())) {
      throw superseded();
    }
  }

  private synchronized void ownLately() {
    long now = System.nanoTime();
    if (now - ownedNanos > OWNING_NANOS) {
      if (!isBuilding(releases(space))) {
        throw superseded();
      }
      ownedNanos = now;
    }
  }

  private void requireLast() {
    if (releases(space).lastMap() != map) {
      throw superseded();
    }
  }

  /** Not through the mirror, which wakes its callers in the pool that is building the cells. */
  private static Releases releases(Space space) {
    return space.read(Match.of(Releases.class).at(Catalog.KEY)).orElse(Releases.NONE);
  }

  private boolean isBuilding(Releases releases) {
    return releases.next().filter(next -> next.loader() == loader).isPresent();
  }

  public static BadInputException superseded() {
    return new BadInputException(
        "this load changed nothing: another has begun since, or it was silent for minutes");
  }

  private State state() {
    return state(mirror);
  }

  static State state(Mirror mirror) {
    return read(mirror, State::in);
  }

  /** Unlike a fresh look, this lets the runs keep their pace. */
  private State stateAfter(long run) {
    return read(mirror.atLeast(run, WAIT), State::in);
  }

  public static <T> T read(Mirror mirror, Function<MirrorView, T> reader) {
    return read(mirror.fresh(WAIT), reader);
  }

  /** Unlike a fresh look, this lets the runs keep their pace. */
  static <T> T readLatest(Mirror mirror, Function<MirrorView, T> reader) {
    return read(CompletableFuture.completedFuture(mirror.latest()), reader);
  }

  static <T> T read(CompletableFuture<MirrorView> coming, Function<MirrorView, T> reader) {
    try {
      return coming.thenCompose(view -> view.compute(reader)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** A release mends an old map whose tasks have failed, but must not serve a new one like it. */
  private static void refuseIfFailed(List<Parked.Task> failed, Catalog catalog) {
    for (Parked.Task task : failed) {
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
      case Define define -> !Standings.isOf(next.map(), define.origin());
      default -> false;
    };
  }

  /** Any parked task stops lookups, even one of a map that nobody will see. */
  private void discardOwnFailures() {
    for (; ; space.freshVersion()) {
      List<Parked.Task> tasks =
          space.parked(Settlement.MOST_PARKED).tasks().stream()
              .filter(it -> isOwn(it.trigger()))
              .toList();
      // A later map may have the same numbers, so this look comes after the tasks.
      if (tasks.isEmpty() || releases(space).lastMap() != map) {
        return;
      }
      tasks.forEach(task -> space.discardAnyway(task.id()));
    }
  }

  private boolean isOwn(Record trigger) {
    return switch (trigger) {
      case Unloading(Change change) -> isOwn(change);
      case Change change -> {
        int number = Names.number(change.cell());
        yield number >= firstCell && number < firstCell + plan.cellCount();
      }
      case Chore(_, Chore.HandOver(Successors next)) -> next.map() == map;
      case Chore(_, Chore.LetGo(long given)) -> given == map;
      case Define define -> define.map() == map;
      default -> false;
    };
  }

  /**
   * A loader that has been overtaken leaves this to the later one. Returns false if the map is
   * served, or may yet be.
   */
  private boolean abandon(RuntimeException cause) {
    try {
      Space brief = space.within(Duration.ofSeconds(10));
      var parting = new Permit(cluster, brief, this::requireLast);
      if (releases(brief).lastMap() != map) {
        return true;
      }
      parting.save(List.of(new Steer(new Steer.Abandon(map))));
      long parked = brief.freshVersion().parked();
      State state = state();
      if (parked > 0 && state.served().map() == old.map()) {
        discardOwnFailures();
      }
      return !state.hasServed(map);
    } catch (BlackboardException | BadInputException e) {
      // The rules notice the silence and do the same.
      cause.addSuppressed(e);
      return false;
    }
  }
}
