package meridian.index.release;

import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Parked;
import blackboard.client.Space;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.Standings;
import meridian.index.load.ProfileList;
import meridian.index.load.Upload;
import meridian.index.profile.SideMover;
import meridian.rules.BuildStart;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Chore;
import meridian.rules.Define;
import meridian.rules.Delivery;
import meridian.rules.Erase;
import meridian.rules.FarNames;
import meridian.rules.Geography;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.LacksTurnarounds;
import meridian.rules.Relay;
import meridian.rules.Roster;
import meridian.rules.Standing;
import meridian.rules.Stranding;
import meridian.rules.Unreported;

/**
 * What follows a switch: reports what the retired map could not hand over, and only then lets go of
 * it. It needs nothing but the space, so any later loader can do it for one that has stopped.
 */
final class Settlement {
  static final int MOST_PARKED = 10_000;
  private static final int CELLS_AT_ONCE = 200;

  private final ProfileList profiles;
  private final Space space;
  private final Mirror mirror;
  private final Catalog old;
  private final Leftovers leftovers;
  private final Consumer<String> progress;

  Settlement(
      Blackboard cluster,
      Space space,
      Mirror mirror,
      Catalog old,
      Leftovers leftovers,
      Consumer<String> progress) {
    profiles = new ProfileList(cluster, space.spec().name(), progress);
    this.space = space;
    this.mirror = mirror;
    this.old = old;
    this.leftovers = leftovers;
    this.progress = progress;
  }

  /** Settles every switch whose own loader has not. */
  static void makeUp(
      Blackboard cluster,
      Space space,
      Mirror mirror,
      Leftovers leftovers,
      Consumer<String> progress) {
    for (Unreported owed : space.readAll(Match.of(Unreported.class))) {
      progress.accept("finishing a release that stopped after its switch");
      Catalog old =
          space.read(Match.of(Catalog.class).at(Catalog.spareKey(owed.map()))).orElse(null);
      if (old == null) {
        progress.accept("its leftovers have been lost");
        space.remove(Match.of(Unreported.class).at(Catalog.KEY), owed.map());
        continue;
      }
      var settlement = new Settlement(cluster, space, mirror, old, leftovers, progress);
      settlement.reportOrigins();
      settlement.run();
    }
  }

  void run() {
    progress.accept("listing what does not fit the new map");
    renumbering(Release.state(mirror).served()).ifPresent(it -> it.noteFormerEdges(space));
    reportTraffic();
    Optional<Renumbering> renumbering = renumbering(Release.state(mirror).served());
    renumbering.ifPresent(it -> it.reportDoubtful(space, leftovers));
    leftovers.save();
    renumbering.ifPresent(this::blockGainedRoads);
    renumbering.ifPresent(it -> it.narrowIncidents(space));
    discardFailures();
    // The old map is deleted once this is settled, and with it the traffic of the roads it alone
    // had.
    profiles.settleSideRoads();
    forget(Stranding.Unsettled.class, Stranding.KEY, Stranding.Unsettled::map);
    space.write(origins().stream().map(one -> new Erase(one.source())).toList());
    forget(LacksTurnarounds.class, Catalog.KEY, LacksTurnarounds::map);
    forget(BuildStart.class, Catalog.KEY, BuildStart::map);
    space.remove(Match.of(Unreported.class).at(Catalog.KEY), old.map());
    // Until that row has gone, another loader may have to settle this switch again.
    forget(Geography.class, Catalog.KEY, Geography::map);
  }

  /** The move of side roads does so too, but not under the rules of 0.7.0. */
  private void blockGainedRoads(Renumbering to) {
    if (read(view -> SideMover.stateIn(view) != null)) {
      new Upload(space.async()::write, 1)
          .all(
              IncidentCarrier.lateBlocks(
                  space.scan(Match.of(Incident.class)), mirror, old, to.next())
                  .stream());
    }
  }

  /** Removes the rows of this map and of earlier ones, from a table that has one for each. */
  private <R extends Record> void forget(Class<R> table, long key, ToLongFunction<R> mapOf) {
    if (MeridianSpace.has(space, table)) {
      Match<R> rows = Match.of(table).at(key);
      space.readAll(rows).stream()
          .mapToLong(mapOf)
          .filter(map -> map <= old.map())
          .forEach(map -> space.remove(rows, map));
    }
  }

  /** Makes the served map close just what the listed incidents mean. */
  void repairIncidents() {
    Catalog served = Release.state(mirror).served();
    Optional<Renumbering> renumbering = renumbering(served);
    new IncidentRepair(
            space,
            mirror,
            served,
            renumbering.isPresent() ? renumbering.get()::keptEnds : Incident::ends)
        .run();
  }

  /** Empty if another loader has settled this switch, as it does before it makes the next. */
  private Optional<Renumbering> renumbering(Catalog served) {
    return space
        .scan(Match.of(Unreported.class))
        .filter(owed -> owed.map() == old.map())
        .findAny()
        .map(_ -> new Renumbering(mirror, old, served));
  }

  /** Of this map, and any that are left of earlier ones. */
  private List<Standing> origins() {
    return space.scan(Match.of(Standing.class)).filter(this::isRetired).toList();
  }

  private boolean isRetired(Standing origin) {
    return Standings.mapOf(origin) <= old.map();
  }

  private void reportOrigins() {
    Optional<Renumbering> renumbering = renumbering(Release.state(mirror).served());
    for (Standing origin : origins()) {
      Set<Long> doubtful = renumbering.map(it -> it.doubtfulIds(origin.ids())).orElse(Set.of());
      List<Long> lost =
          read(view -> {
            RoadIndex served = RoadIndex.of(view);
            return LongStream.of(origin.ids())
                .filter(id -> !served.hasVertex(id) || doubtful.contains(id))
                .boxed()
                .toList();
          });
      if (!lost.isEmpty()) {
        leftovers.members(origin.name(), lost, lost.size() == origin.ids().length);
      }
    }
  }

  private void reportTraffic() {
    long[] cells =
        space.readAll(Match.of(Roster.class).at(old.map())).stream()
            .flatMapToLong(part -> LongStream.of(part.cells()))
            .sorted()
            .distinct()
            .toArray();
    // These cells' edges no longer change, and a fresh look at each batch would undo the runs'
    // pace.
    for (long[] some : CellBatches.of(cells, CELLS_AT_ONCE)) {
      Release.read(
              CompletableFuture.completedFuture(mirror.latest()),
              view -> new LeftTraffic(view).inCells(some))
          .forEach(leftovers::traffic);
    }
  }

  private void discardFailures() {
    long count = 0;
    for (List<Parked.Task> tasks = failures(); !tasks.isEmpty(); tasks = failures()) {
      tasks.forEach(task -> report(task.trigger()));
      leftovers.save();
      if (count == 0) {
        // A task that failed just at the switch may hold a block, and is the only sign of that.
        repairIncidents();
      }
      tasks.forEach(task -> space.discardAnyway(task.id()));
      count += tasks.size();
      space.freshVersion();
    }
    if (count > 0) {
      progress.accept("discarded %,d failed tasks of the old map".formatted(count));
    }
  }

  private void report(Record failed) {
    switch (failed) {
      case Change change when old.has(change.cell()) -> reportRows(change);
      case Delivery delivery -> delivery.changes().forEach(this::report);
      case Relay relay when old.has(relay.cell()) -> relay.changes().forEach(this::reportRows);
      case Define(Standing origin, _) ->
          leftovers.failedOrigin(origin.name(), LongStream.of(origin.ids()).boxed().toList());
      case Define.Done(Define define) -> report(define);
      case IncidentReport(_, Incident incident, _) -> reportIncident(incident);
      case Stranding.Retried(_, Stranding.OfCell it) -> it.changes().forEach(this::reportRows);
      case Stranding.Retried(_, Stranding.OfIncident it) -> report(it.report());
      case Stranding.Retried(_, Stranding.OfOrigin it) -> report(it.define());
      default -> {}
    }
  }

  private void reportRows(Change failed) {
    read(view -> new LeftTraffic(view).inFailed(failed)).forEach(leftovers::traffic);
  }

  /** An end does not carry the incident's name. */
  private void reportIncident(Incident failed) {
    if (failed.ends().length > 0) {
      leftovers.failedIncident(failed.name(), false);
    } else {
      read(view -> view.at(Incident.class, Catalog.KEY).find(failed.id()))
          .ifPresent(listed -> leftovers.failedIncident(listed.name(), true));
    }
  }

  /** The state is read after the tasks, so it knows of every later map that one may belong to. */
  private List<Parked.Task> failures() {
    List<Parked.Task> tasks = parkedTasks();
    Release.State state = Release.state(mirror);
    boolean last =
        state.releases().next().isEmpty()
            && state.releases().retired().stream().noneMatch(one -> one.map() > old.map());
    // Once a map is forgotten, a later one may have its cells' numbers.
    boolean kept = state.releases().retirement(old.map()).isPresent();
    LongPredicate isOld = cell -> (kept && old.has(cell)) || (last && !state.served().has(cell));
    var unsettled = Stranding.Unsettled.of(old, 0);
    return tasks.stream()
        .filter(task ->
            switch (task.trigger()) {
              case Change change -> isOld.test(change.cell());
              case Delivery(_, List<Change> changes) ->
                  changes.stream().mapToLong(Change::cell).allMatch(isOld);
              case Relay relay -> isOld.test(relay.cell());
              case IncidentReport report -> report.map() <= old.map();
              case Define define -> isRetired(define.origin());
              case Define.Done(Define define) -> isRetired(define.origin());
              case Chore(long cell, Chore.HandOver _) -> isOld.test(cell);
              case FarNames.NamesWanted wanted -> isOld.test(wanted.home());
              case Incident.Carried carried -> carried.map() <= state.served().map();
              case Stranding.Retried retried -> unsettled.owns(retried.work());
              default -> false;
            })
        .toList();
  }

  /**
   * A task that an operator is retrying is not listed, but it is parked again when its run ends.
   */
  private List<Parked.Task> parkedTasks() {
    while (true) {
      Parked parked = space.parked(MOST_PARKED);
      if (!parked.tasks().isEmpty() || space.freshVersion().parked() == 0) {
        return parked.tasks();
      }
    }
  }

  private <T> T read(Function<MirrorView, T> reader) {
    return Release.read(mirror, reader);
  }
}
