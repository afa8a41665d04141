package meridian.index.release;

import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.graph.Origin;
import meridian.graph.Pace;
import meridian.index.DataLoss;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.Standings;
import meridian.index.Tables;
import meridian.index.load.ProfileList;
import meridian.index.profile.FeedCopier;
import meridian.index.profile.PlacedRoad;
import meridian.index.profile.SideMover;
import meridian.index.traffic.EdgeCopies;
import meridian.rules.Catalog;
import meridian.rules.FeedEnd;
import meridian.rules.FeedMark;
import meridian.rules.FeedTime;
import meridian.rules.Geography;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.LastPlaces;
import meridian.rules.Places;

/**
 * Gives a space just the traffic, incidents and origins of another with the same graph, and its
 * feeds' progress. A space's tiers are fixed, so this is its way to another layout.
 */
public final class CarryOver {
  private static final long CACHE_BYTES = 64 << 20;

  private final Blackboard cluster;
  private final Side from;
  private final Side to;

  private record Side(Space space, Mirror mirror, Catalog map) {
    static Side of(Space space, Mirror mirror) {
      if (space.count(Match.of(Catalog.class)) == 0) {
        throw new BadInputException("the space " + space.spec().name() + " holds no graph");
      }
      var side = new Side(space, mirror, Release.state(mirror).served());
      side.requireSound();
      return side;
    }

    void requireSound() {
      if (space.freshVersion().parked() > 0 || Release.read(mirror, DataLoss::affects)) {
        throw new BadInputException(
            "the space %s has failed tasks or has lost data; mend it with 'meridian load --replace FILE'"
                .formatted(space.spec().name()));
      }
      if (Release.state(mirror).served().map() != map.map()) {
        throw new BadInputException(
            "a map was released in %s meanwhile; run this again".formatted(space.spec().name()));
      }
    }

    GraphSurvey survey(Consumer<String> progress) {
      long[] cells =
          space
              .scan(Match.of(Places.class))
              .mapToLong(Places::cell)
              .filter(map::has)
              .sorted()
              .toArray();
      return GraphSurvey.of(
          mirror, cells, new Pace(progress, "reading " + space.spec().name(), cells.length));
    }

    EdgeCopies edges(long[] cells) {
      return Release.readLatest(mirror, view -> EdgeCopies.of(new Tables.Mirrored(view), cells));
    }

    void write(EdgeCopies edges) {
      List<Record> changes =
          Release.readLatest(mirror, view -> edges.changesFor(RoadIndex.of(view)));
      space.write(MeridianSpace.throughDoors(space.spec(), map.map(), changes));
    }

    List<PlacedRoad> sideRoads() {
      return Release.read(mirror, PlacedRoad::allIn).stream()
          .filter(it -> !it.road().isUntouched())
          .toList();
    }

    void writeSideRoads(List<PlacedRoad> roads) {
      PlacedRoad.restating(space, map.map(), roads).forEach(space::write);
    }

    boolean hasTraffic(GraphSurvey survey) {
      return survey.touchedCells().length > 0
          || !sideRoads().isEmpty()
          || space.count(Match.of(Incident.class)) > 0;
    }

    /** Whether its edges have a copy of the traffic in a car's space. */
    boolean isFed() {
      return Release.read(mirror, view -> FeedCopier.copied(view).token() != 0);
    }

    /** What gives this space another's incident. */
    IncidentReport report(Incident incident, Side owner) {
      long[] ends = new Renumbering(owner.mirror, owner.map, owner.map).keptEnds(incident);
      IncidentReport made = new IncidentBlocks(mirror, map).of(incident.id(), ends);
      var same =
          new Incident(
              incident.id(),
              incident.name(),
              incident.ends(),
              incident.endMillis(),
              made.incident().cells(),
              0);
      return new IncidentReport(made.map(), same, made.blocks());
    }

    List<?> graph() {
      Optional<Long> places =
          space.readAll(Match.of(Geography.class)).stream()
              .filter(it -> it.map() == map.map())
              .map(Geography::digest)
              .findAny();
      return List.of(map.vertexCount(), map.edgeCount(), places);
    }
  }

  private CarryOver(Blackboard cluster, Side from, Side to) {
    this.cluster = cluster;
    this.from = from;
    this.to = to;
  }

  /** Nothing may write to either space meanwhile. If it fails, it can be run again. */
  public static void run(Blackboard cluster, Space from, Space to, Consumer<String> progress) {
    MeridianSpace.require(to, FeedMark.class, "carrying traffic over");
    try (Mirror old = from.mirror(CACHE_BYTES, LeftTraffic.TABLES);
        Mirror next = to.mirror(CACHE_BYTES, LeftTraffic.TABLES)) {
      new CarryOver(cluster, Side.of(from, old), Side.of(to, next)).run(progress);
    }
  }

  private void run(Consumer<String> progress) {
    requireSameGraph(from.graph().equals(to.graph()));
    Stream.of(from, to).forEach(it -> profilesOf(it, progress).settleSideRoads());
    Stream.of(from, to).forEach(Side::requireSound);
    GraphSurvey source = from.survey(progress);
    GraphSurvey target = to.survey(progress);
    requireSameGraph(source.digest() == target.digest());
    if (from.space.spec().id() > to.space.spec().id()
        && !from.hasTraffic(source)
        && to.hasTraffic(target)) {
      throw new BadInputException(
          "this would erase all the traffic of %s, since the newer space %s has none; --from names the old space, and --space the new one"
              .formatted(to.space.spec().name(), from.space.spec().name()));
    }
    if (!to.isFed()) {
      copyEdges(source, target, progress);
    }
    copySideRoads(progress);
    progress.accept("copying incidents, origins and feeds' progress");
    copyIncidents();
    copyOrigins();
    copyMarks(from.space, to.space);
    copyFeedAge();
    from.requireSound();
    to.requireSound();
  }

  private static void requireSameGraph(boolean isSame) {
    if (!isSame) {
      throw new BadInputException(
          "the spaces hold different graphs; release the same file in both with 'meridian load --replace'");
    }
  }

  private ProfileList profilesOf(Side side, Consumer<String> progress) {
    return new ProfileList(cluster, side.space.spec().name(), progress);
  }

  /** The profiles that are loaded later get these, as they get all shared traffic. */
  private void copySideRoads(Consumer<String> progress) {
    if (Release.read(from.mirror, view -> SideMover.stateIn(view) != null)) {
      profilesOf(to, progress).expectProfiles();
    }
    to.writeSideRoads(to.sideRoads().stream().map(PlacedRoad::reset).toList());
    to.writeSideRoads(from.sideRoads());
  }

  /** Without it no alert would tell of a feed that nobody starts again. */
  private void copyFeedAge() {
    to.space.write(
        from.space.readAll(Match.of(FeedTime.class).at(Catalog.KEY)).stream()
            .filter(it -> it.kind() == FeedTime.SAVED || it.kind() == FeedTime.OBSERVED)
            .toList());
  }

  private void copyIncidents() {
    Set<Long> ended =
        to.space
            .scan(Match.of(Incident.class))
            .map(Incident::id)
            .collect(Collectors.toCollection(HashSet::new));
    from.space.scan(Match.of(LastPlaces.class)).forEach(to.space::write);
    from.space
        .scan(Match.of(Incident.class))
        .forEach(it -> {
          ended.remove(it.id());
          to.space.write(to.report(it, from));
        });
    ended.forEach(id -> to.space.write(IncidentReport.ending(to.map.map(), id)));
  }

  private void copyOrigins() {
    Set<String> removed =
        Standings.origins(to.space).stream()
            .map(Origin::name)
            .collect(Collectors.toCollection(HashSet::new));
    for (Origin origin : Standings.origins(from.space)) {
      Record same = Release.readLatest(to.mirror, view -> RoadIndex.of(view).define(origin));
      to.space.write(same);
      removed.remove(origin.name());
    }
    removed.forEach(name -> to.space.write(Standings.removal(name, to.map.map())));
  }

  private static void copyMarks(Space from, Space to) {
    to.write(from.scan(Match.of(FeedEnd.class)).map(it -> raise(it.feed(), it.offset())).toList());
    if (MeridianSpace.has(from, FeedMark.class)) {
      to.write(
          from.scan(Match.of(FeedMark.class)).map(it -> raise(it.feed(), it.offset())).toList());
    }
  }

  private static Record raise(long feed, long offset) {
    return new FeedMark.Raise(feed, offset);
  }

  /** What an earlier attempt has copied goes first, since a feed may have reset it since. */
  private void copyEdges(GraphSurvey source, GraphSurvey target, Consumer<String> progress) {
    var pace =
        new Pace(
            progress,
            "copying the cells' traffic",
            target.touchedCells().length + source.touchedCells().length);
    for (long[] some : CellBatches.of(target.touchedCells(), GraphSurvey.CELLS_AT_ONCE)) {
      to.write(to.edges(some).undone());
      pace.advance(some.length);
    }
    for (long[] some : CellBatches.of(source.touchedCells(), GraphSurvey.CELLS_AT_ONCE)) {
      to.write(from.edges(some));
      pace.advance(some.length);
    }
  }
}
