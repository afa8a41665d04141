package meridian.index;

import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.graph.Copy;
import meridian.graph.Networks;
import meridian.graph.Origin;
import meridian.graph.Street;
import meridian.graph.TrafficRow;
import meridian.index.Route.Detail;
import meridian.index.isochrone.Isochrones;
import meridian.index.position.Atlas;
import meridian.index.position.Box;
import meridian.index.position.EachPlace;
import meridian.index.position.Line;
import meridian.index.position.Located;
import meridian.index.position.Moves;
import meridian.index.position.PointTable;
import meridian.index.position.Pose;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import meridian.index.position.SnapQuery;
import meridian.index.position.TripEnd;
import meridian.index.position.TripTable;
import meridian.index.position.Trips;
import meridian.index.region.Errand;
import meridian.index.region.Errands;
import meridian.index.region.Far;
import meridian.index.region.RunMissed;
import meridian.index.search.Frontier;
import meridian.index.search.KeptClimbs;
import meridian.index.search.LongSearchException;
import meridian.index.search.MemberSearch;
import meridian.index.search.Reach;
import meridian.index.search.Search;
import meridian.index.search.Terminal;
import meridian.index.street.StreetView;
import meridian.index.street.Ways;
import meridian.index.traffic.ChangePage;
import meridian.index.traffic.IndexGrowth;
import meridian.index.traffic.Segment;
import meridian.index.traffic.TrafficBatch;
import meridian.index.traffic.TrafficRows;
import meridian.rules.AddedEdges;
import meridian.rules.BuildStart;
import meridian.rules.Catalog;
import meridian.rules.Clique;
import meridian.rules.Define;
import meridian.rules.FeedCopy;
import meridian.rules.FeedTime;
import meridian.rules.FormerEdges;
import meridian.rules.HelpCall;
import meridian.rules.IdPage;
import meridian.rules.Incident;
import meridian.rules.LastPlaces;
import meridian.rules.Names;
import meridian.rules.Outpost;
import meridian.rules.Places;
import meridian.rules.ProfileRow;
import meridian.rules.Releases;
import meridian.rules.Shape;
import meridian.rules.SideMove;
import meridian.rules.SidePlace;
import meridian.rules.SideReview;
import meridian.rules.SideRoad;
import meridian.rules.Standing;
import meridian.rules.Streets;
import meridian.rules.Times;
import meridian.rules.Unreported;
import meridian.rules.WayPage;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * The loaded graph as one finished run has it. Vertices are the ids of the input file. A vertex or
 * an origin that does not exist gets a {@link NotFoundException}.
 */
public final class RoadIndex {
  /** A brief lookup searches singly for no more of a set's members than this. */
  private static final int FEW_MEMBERS = 8;

  /** A position this near to a motorway may be that of a car on it. */
  private static final double ON_MOTORWAY_METRES = 25;

  /** Any other would rather snap to a road that is up to this far away. */
  private static final double OFF_MOTORWAY_METRES = 1000;

  /** The tables that a mirror must follow. */
  public static final List<Class<? extends Record>> TABLES =
      List.of(
          Catalog.class,
          Releases.class,
          AddedEdges.class,
          IdPage.class,
          Standing.class,
          Shape.class,
          Weights.class,
          Clique.class,
          Places.class,
          Incident.class,
          FeedTime.class,
          Streets.class,
          WayPage.class,
          Outpost.class,
          HelpCall.class,
          BuildStart.class,
          ProfileRow.class,
          SideRoad.class,
          SidePlace.class,
          LastPlaces.class,
          FormerEdges.class,
          Unreported.class,
          SideMove.SideState.class,
          SideReview.Round.class,
          FeedCopy.Copied.class);

  private final Tables tables;
  private final Catalog catalog;
  private final Nodes nodes;
  private final Zones zones;
  private final long mostWork;

  public RoadIndex(Tables tables) {
    this(tables, Catalog.KEY, Long.MAX_VALUE);
  }

  private RoadIndex(Tables tables, long key, long mostWork) {
    Catalog loaded = tables.get(Catalog.class, key);
    if (loaded == null) {
      throw new NotLoadedException();
    }
    this.tables = tables;
    this.catalog = loaded;
    this.nodes = new Nodes(tables, loaded);
    this.zones = new Zones(nodes);
    this.mostWork = mostWork;
  }

  /**
   * Costs one read.
   *
   * @throws NotLoadedException unless a load had finished by this run
   */
  public static RoadIndex of(MirrorView view) {
    return new RoadIndex(new Tables.Mirrored(view));
  }

  /** The same, but it gets a {@link RunMissed} in place of fetching another region's rows. */
  public static RoadIndex restartable(MirrorView view) {
    return new RoadIndex(new Tables.Mirrored(view, true));
  }

  /** As that, and a route that would take long gets a {@link LongSearchException}. */
  public static RoadIndex brief(MirrorView view) {
    return new RoadIndex(new Tables.Mirrored(view, true), Catalog.KEY, Frontier.BRIEF_WORK);
  }

  /**
   * A map that has been built and is not served yet, or a retired one, which has no routes.
   *
   * @throws NotLoadedException if there is no such map
   */
  public static RoadIndex ofSpare(MirrorView view, long map) {
    return new RoadIndex(new Tables.Mirrored(view), Catalog.spareKey(map), Long.MAX_VALUE);
  }

  public static Releases releases(MirrorView view) {
    return Objects.requireNonNullElse(view.get(Releases.class, Catalog.KEY), Releases.NONE);
  }

  /** How many edges between cells traffic has added to the served map. */
  public static long addedEdges(MirrorView view) {
    return Objects.requireNonNullElse(view.get(AddedEdges.class, AddedEdges.KEY), AddedEdges.NONE)
        .count();
  }

  /** The other regions, if this is a regional service's index. */
  public @Nullable Far far() {
    return tables.far(catalog);
  }

  /** Does what another region's service has asked for. */
  public Errand.Finding run(Errand errand) {
    Far far = far();
    if (far != null && errand.isLong()) {
      far.beforeWaiting();
    }
    return Errands.run(errand, tables, far);
  }

  public Catalog catalog() {
    return catalog;
  }

  /**
   * Fetches about {@code maxBytes} of the index into a mirror, upper cells first, and waits for it.
   *
   * @return the names of the origins, but for single ones in other regions
   * @throws NotLoadedException unless a load has finished
   */
  public static List<String> warm(Space space, Mirror mirror, long maxBytes) {
    return warm(space, mirror, maxBytes, of(mirror.latest()).catalog);
  }

  /** The same for any map that has been built. */
  public static List<String> warm(Space space, Mirror mirror, long maxBytes, Catalog map) {
    warmCells(mirror, maxBytes, map);
    long[] sources =
        space
            .scan(Match.of(Standing.class))
            .filter(one -> Standings.isOf(map.map(), one))
            .mapToLong(Standing::source)
            .toArray();
    return mirror.latest().compute(view -> of(view).originNames(sources)).join();
  }

  /** The part of that which needs no fresh snapshot, and so no majority. */
  public static void warmCells(Mirror mirror, long maxBytes, Catalog map) {
    new Warming(mirror, map, maxBytes, LockSupport::parkNanos).run();
  }

  private List<String> originNames(long[] sources) {
    tables.prefetch(Standing.class, sources);
    Far far = far();
    return Arrays.stream(sources)
        .mapToObj(source -> tables.get(Standing.class, source))
        .filter(Objects::nonNull)
        .filter(one -> far == null || one.isSet() || far.isHeld(Names.home(one.members()[0])))
        .map(Standing::name)
        .toList();
  }

  /** A cell of about this level at random, of this service's own region if it has one. */
  public long randomCell(RandomGenerator random, int level) {
    Optional<Long> own = Optional.ofNullable(far()).flatMap(far -> far.anyOwnSubtree(random));
    return descend(tables.shape(own.orElse(catalog.root())), level, random).cell();
  }

  /** Two vertices at random from one cell of about this level, within another cell. */
  public long[] randomPair(RandomGenerator random, long within, int level) {
    Shape cell = descend(tables.shape(within), level, random);
    return new long[] {randomVertex(cell, random), randomVertex(cell, random)};
  }

  private long randomVertex(Shape cell, RandomGenerator random) {
    long[] ids = tables.places(descend(cell, 0, random).cell()).ids();
    return ids.length == 0
        ? catalog.firstIds()[isMap() ? 1 : 0]
        : Copy.id(ids, random.nextInt(ids.length));
  }

  private Shape descend(Shape from, int level, RandomGenerator random) {
    long[] children = from.children().cells();
    return Names.level(from.cell()) <= level || children.length == 0
        ? from
        : descend(tables.shape(children[random.nextInt(children.length)]), level, random);
  }

  /** Whether the graph came from OpenStreetMap. One loaded before 0.3.0 does not say. */
  public boolean isMap() {
    return nodes.isMap();
  }

  /**
   * Refuses a request that needs the ways or the names of a map, unless they were loaded.
   *
   * @param feature what was asked for, as the subject of a sentence
   */
  public void requireStreets(String feature) {
    if (!Nodes.hasStreets(catalog)) {
      throw new BadInputException(
          feature
              + (isMap()
                  ? " needs the map's ways, which the release that loaded it did not store; release the map again, from its file, with 'meridian load --replace'"
                  : " needs an OpenStreetMap map, and this graph is none"));
    }
  }

  public boolean hasStreets() {
    return Nodes.hasStreets(catalog);
  }

  public Ways ways() {
    requireStreets("a way's id");
    return new Ways(tables, catalog);
  }

  /** It can be read once {@link #requireStreets} has passed. */
  public StreetView streets() {
    return new StreetView(nodes);
  }

  public Moves moves() {
    return new Moves(nodes);
  }

  /** Admits no tunnel, unless the map was loaded without its ways. */
  public RoadFilter aboveGround() {
    return Nodes.hasStreets(catalog) ? streets().aboveGround() : RoadFilter.ANY;
  }

  /** The edges that a row for these ids sets, or null if either is unknown. */
  public @Nullable Segment segment(long from, long to) {
    return nodes.segment(from, to);
  }

  public long vertexCount() {
    return catalog.vertexCount();
  }

  /** How many edges were loaded. */
  public long edgeCount() {
    return catalog.edgeCount();
  }

  public Route route(long from, long to, boolean path) {
    if (zones.exist() || (path && isMap())) {
      return route(Snap.node(from), Snap.node(to), path);
    }
    refuseIfDamaged();
    OldZones.of(nodes).ifPresent(old -> old.checkTrip(Snap.node(from), Snap.node(to), this::path));
    return search(Times.NEVER, Detail.pathIf(path))
        .between(Terminal.of(nodes.start(from)), Terminal.of(nodes.end(to)));
  }

  public Route route(Snap from, Snap to, boolean path) {
    return route(from, to, Detail.pathIf(path));
  }

  /** A length needs coordinates, and a service that holds the whole graph. */
  public Route route(Snap from, Snap to, Detail detail) {
    refuseIfDamaged();
    OldZones.of(nodes).ifPresent(old -> old.checkTrip(from, to, this::path));
    return best(from, to, detail);
  }

  private long[] path(Snap from, Snap to) {
    return best(from, to, Detail.PATH).path();
  }

  /** The route, with its path, of a car that may have come some way already. It needs streets. */
  public Route leg(Pose from, Pose to, Trips.KnownEnds known) {
    refuseIfDamaged();
    return answer(
        from, new Trips(tables, nodes).between(from, to, searches(Detail.PATH), known), to);
  }

  private Route best(Snap from, Snap to, Detail detail) {
    Route route = best(Pose.at(from), Pose.at(to), detail);
    return route.reachable() || !(from.isDirected() || to.isDirected())
        ? route
        : best(Pose.at(from).swingingRound(), Pose.at(to).swingingRound(), detail);
  }

  private Route best(Pose from, Pose to, Detail detail) {
    return answer(from, new Trips(tables, nodes).between(from, to, searches(detail)), to);
  }

  private Trips.Searches searches(Detail detail) {
    return (bound, withDetail) -> search(bound, withDetail ? detail : Detail.NONE);
  }

  private Route answer(Pose from, Route cheapest, Pose to) {
    return zones.answer(
        zones.leavingFreely(from, cheapest), () -> zones.networks(from.place()), to.place());
  }

  private Search search(long bound, Detail detail) {
    return new Search(tables, far(), bound, mostWork, detail);
  }

  public Route route(String origin, long to, boolean path) {
    if (isMap()) {
      return route(origin, Snap.node(to), path);
    }
    refuseIfDamaged();
    return route(
        tables.climbs().of(origin, this::standing),
        Terminal.of(nodes.end(to)),
        Detail.pathIf(path));
  }

  public Route route(String origin, Snap to, boolean path) {
    return route(origin, to, Detail.pathIf(path));
  }

  public Route route(String origin, Snap to, Detail detail) {
    refuseIfDamaged();
    Optional<OldZones> old = OldZones.of(nodes);
    if (old.isEmpty()) {
      return best(origin, to, detail);
    }
    Route best = best(origin, to, Detail.PATH);
    old.get().checkPath(best.path(), true, to.isNode());
    return switch (detail) {
      case NONE -> new Route(best.time());
      case LENGTH -> best(origin, to, detail);
      case PATH -> best;
    };
  }

  private Route best(String origin, Snap to, Detail detail) {
    KeptClimbs.Kept kept = tables.climbs().of(origin, this::standing);
    long[] others = kept.separateMembers(zones);
    if (others.length > FEW_MEMBERS && mostWork < Long.MAX_VALUE) {
      throw new LongSearchException();
    }
    Route cheapest = new Trips(tables, nodes).to(to, end -> cheapest(kept, to, end, detail));
    Route best = zones.answer(cheapest, () -> zones.networks(kept.origin()), to);
    for (long member : others) {
      Route route = route(Snap.node(member), to, false);
      if (route.reachable() && (!best.reachable() || route.time() < best.time())) {
        best = detail == Detail.NONE ? route : route(Snap.node(member), to, detail);
      }
    }
    best = best.time() < Standings.bound(kept.origin()) ? best : Route.NONE;
    // No member's route to its own network crosses a zone, so there the least cost is the answer.
    return zones.exist()
            && kept.origin().isSet()
            && cheapest.reachable()
            && !zones.networks(to).meet(Networks.MAIN)
        ? best.orFaster(fasterThan(best, kept.origin(), kept.origin().members(), to, detail))
        : best;
  }

  /** The fastest of some members' own routes, if it beats another and is within the limit. */
  private Route fasterThan(Route other, Standing origin, long[] members, Snap to, Detail detail) {
    if (mostWork < Long.MAX_VALUE) {
      throw new LongSearchException();
    }
    Terminal end = new Trips(tables, nodes).terminal(to, Snap.End.FINISH);
    long bound = other.reachable() ? other.time() : Standings.bound(origin);
    return new MemberSearch(nodes)
        .nearest(members, end, zones.networks(to), bound)
        .map(member -> route(Snap.node(tables.id(member)), to, detail))
        .orElse(Route.NONE);
  }

  /** A route from an origin, and the point where it finishes. */
  public record Arrival(Route route, Snap at) {}

  /** A place on a scrap stays there for the members that roads join to it, and moves for others. */
  public Arrival route(String origin, TripEnd to, Detail detail) {
    if (to.nearest().equals(to.onNetwork())) {
      return new Arrival(route(origin, to.nearest(), detail), to.nearest());
    }
    KeptClimbs.Kept kept = tables.climbs().of(origin, this::standing);
    long[] all =
        LongStream.concat(
                LongStream.of(kept.origin().members()),
                LongStream.of(kept.separateMembers(zones)).map(nodes::start))
            .toArray();
    long[] apart = LongStream.of(all).filter(member -> !to.scrapHolds(member)).toArray();
    if (apart.length == all.length) {
      return new Arrival(route(origin, to.onNetwork(), detail), to.onNetwork());
    }
    Arrays.sort(apart);
    Route staying = route(origin, to.nearest(), detail);
    Route moved =
        apart.length == 0
            ? Route.NONE
            : fasterThan(staying, kept.origin(), apart, to.onNetwork(), detail);
    return moved.reachable()
        ? new Arrival(moved, to.onNetwork())
        : new Arrival(staying, to.nearest());
  }

  /**
   * A route that crosses a zone costs more than any limit, though its time may be within one. It
   * takes a search with no bound, which is spared where such a route would be banned anyway.
   */
  private Route cheapest(KeptClimbs.Kept kept, Snap to, Terminal end, Detail detail) {
    Standing origin = kept.origin();
    Route cheap = route(kept, end, detail);
    if (cheap.reachable()
        || !zones.exist()
        || firstBound(origin) == Times.NEVER
        || zones.bans(Times.CROSSING, () -> zones.networks(origin), () -> zones.networks(to))) {
      return cheap;
    }
    Search search = search(Times.NEVER, detail);
    return origin.isSet()
        ? search.fromSet(origin.source(), catalog.root(), end)
        : search.between(Terminal.of(origin.members()[0]), end);
  }

  /** A regional service may lack an origin's networks, so it looks for crossings at once. */
  private long firstBound(Standing origin) {
    long bound = Standings.bound(origin);
    return zones.exist() && far() != null ? zones.costBound(bound) : bound;
  }

  private Route route(KeptClimbs.Kept kept, Terminal end, Detail detail) {
    Standing origin = kept.origin();
    Search search = search(firstBound(origin), detail);
    return origin.isSet()
        ? search.fromSet(origin.source(), catalog.root(), end)
        : search.from(kept, end);
  }

  /** The time from each vertex to each, or {@link Route#UNREACHABLE}. */
  public long[][] table(long[] from, long[] to) {
    return table(
        Arrays.stream(from).mapToObj(Snap::node).toList(),
        Arrays.stream(to).mapToObj(Snap::node).toList());
  }

  public long[][] table(List<Snap> from, List<Snap> to) {
    PointTable table = pointTable(from, to);
    long[][] times = new long[from.size()][];
    Arrays.setAll(times, row -> table.row(row, false).times());
    return times;
  }

  /** Works something out for each place of a table, for several at once. */
  public <T, R> List<R> forEachPlace(List<T> places, Function<T, R> work) {
    return EachPlace.map(nodes, places, work);
  }

  /** Its rows are worked out as they are asked for. Only a graph with coordinates has lengths. */
  public TripTable tripTable(List<TripEnd> from, List<TripEnd> to) {
    return new TripTable(from, to, this::pointTable);
  }

  private PointTable pointTable(List<Snap> from, List<Snap> to) {
    refuseIfDamaged();
    OldZones.of(nodes).ifPresent(old -> old.checkTrips(from, to, this::path));
    return PointTable.between(new Trips(tables, nodes), from, to);
  }

  /**
   * Up to {@code most} of the vertices within an origin's limit.
   *
   * @param start empty at first, then the last page's {@code next}
   */
  public ReachPage reach(String origin, OptionalLong start, int most) {
    refuseIfDamaged();
    Standing standing = standing(origin);
    ReachPage page =
        Reach.page(
            nodes,
            standing,
            Standings.bound(standing),
            start.stream().map(nodes::end).findFirst(),
            most);
    OldZones.of(nodes)
        .ifPresent(old ->
            old.checkReach(
                standing.ids(),
                page.vertices(),
                to -> best(origin, Snap.node(to), Detail.PATH).path()));
    return page;
  }

  /** The areas within up to so long of a start or a finish. It is empty without coordinates. */
  public Optional<Isochrones> isochrones(Snap place, Snap.End end, long longest) {
    refuseIfDamaged();
    if (isMap()) {
      // This also refuses the older maps whose routes through zones could be wrong.
      requireStreets("an isochrone");
    }
    return atlas().map(_ -> new Isochrones(nodes, place, end, aboveGround(), longest));
  }

  public TrafficBatch traffic(List<TrafficRow> rows) {
    return rows(_ -> true).weights(rows, true);
  }

  /** Turns those of a request's rows that are wanted, by their numbers from 0, into tuples. */
  public TrafficRows rows(IntPredicate wanted) {
    return new TrafficRows(nodes, wanted);
  }

  /** How the index will widen for a batch's new edges and origins. */
  public IndexGrowth growth(TrafficBatch batch) {
    return IndexGrowth.of(tables, batch);
  }

  public boolean hasVertex(long id) {
    return nodes.knows(id);
  }

  /**
   * About {@code most} of the edges that traffic has changed.
   *
   * @param start empty at first, then the last page's {@code next}
   */
  public ChangePage changes(OptionalLong start, int most) {
    refuseIfDamaged();
    return ChangePage.read(tables, far(), catalog.root(), start.orElse(0), most);
  }

  /** The tuple that adds an origin, or replaces the one of that name. */
  public Record define(Origin origin) {
    return new Define(
        Standings.standing(origin, nodes::start, zones::sharesSource, catalog.map()),
        catalog.map());
  }

  /** Has the cache follow origins from before they exist, so that an outage finds them there. */
  public void prefetch(List<Origin> origins) {
    tables.prefetch(
        Standing.class,
        origins.stream().mapToLong(one -> Standings.source(one.name(), catalog.map())).toArray());
  }

  /** The tuple that removes an origin, if there is one of this name when it is applied. */
  public Record remove(String origin) {
    return Standings.removal(origin, catalog.map());
  }

  /**
   * The box around all vertices. This and the searches by position are empty without coordinates.
   */
  public Optional<Box> bounds() {
    return atlas().map(Atlas::bounds);
  }

  public Optional<Located> spot(long vertex) {
    long name = nodes.end(vertex);
    return atlas().map(atlas -> atlas.spot(name));
  }

  public Optional<Located> nearest(int longitude, int latitude) {
    return atlas().map(atlas -> atlas.nearest(longitude, latitude));
  }

  /**
   * On a map, the nearest point of a loaded road. Other graphs' edges need not be straight roads,
   * so there it is the nearest vertex, as it is on a map that has only ferries.
   */
  public Optional<Snap> snap(int longitude, int latitude, Snap.End end) {
    return tripEnd(longitude, latitude, end, 0).map(TripEnd::nearest);
  }

  /**
   * The nearest point of each of up to {@code most} segments within a radius, the nearest first. A
   * graph that is no map gives only its nearest vertex.
   */
  public List<Snap> nearest(
      int longitude, int latitude, int most, double radius, RoadFilter filter) {
    return snaps(SnapQuery.forSegments(longitude, latitude, most, radius, filter));
  }

  /**
   * A position as one end of trips, however far it is from any road. It moves off a scrap of road
   * only within the radius.
   */
  public Optional<TripEnd> tripEnd(int longitude, int latitude, Snap.End end, double radius) {
    var query =
        SnapQuery.forTrips(longitude, latitude, end, Double.POSITIVE_INFINITY, aboveGround());
    return stoppingPlace(query, radius)
        .or(() -> nearestVertex(longitude, latitude))
        .map(nearest -> tripEnd(nearest, query.onNetwork(radius)));
  }

  /** The same among the roads that a filter admits. It is empty if none is within the radius. */
  public Optional<TripEnd> tripEnd(
      int longitude, int latitude, Snap.End end, double radius, RoadFilter filter) {
    var query = SnapQuery.forTrips(longitude, latitude, end, radius, filter);
    return stoppingPlace(query, radius).map(nearest -> tripEnd(nearest, query.onNetwork(radius)));
  }

  private TripEnd tripEnd(Snap nearest, SnapQuery onNetwork) {
    return new TripEnd(
        new Trips(tables, nodes),
        nearest,
        onNetwork.end(),
        () -> stoppingPlace(onNetwork, onNetwork.radius()));
  }

  /** No car stops on a motorway for a place beside it, if another road comes near. */
  private Optional<Snap> stoppingPlace(SnapQuery query, double radius) {
    Optional<Snap> nearest = first(query);
    return nearest
        .filter(snap -> snap.metres() > ON_MOTORWAY_METRES && !query.filter().isForMovingCar())
        .filter(
            snap -> Nodes.hasStreets(catalog) && streets().at(snap).kind() == Street.Kind.MOTORWAY)
        .flatMap(_ ->
            first(query.among(streets().offMotorways(), Math.min(radius, OFF_MOTORWAY_METRES))))
        .or(() -> nearest);
  }

  private Optional<Snap> first(SnapQuery query) {
    List<Snap> snaps = snaps(query);
    return snaps.isEmpty() ? Optional.empty() : Optional.of(snaps.getFirst());
  }

  private List<Snap> snaps(SnapQuery query) {
    return isMap()
        ? new Atlas(tables, catalog.root()).snap(nodes, query)
        : nearestVertex(query.longitude(), query.latitude())
            .filter(snap -> snap.metres() <= query.radius())
            .stream()
            .toList();
  }

  private Optional<Snap> nearestVertex(int longitude, int latitude) {
    return nearest(longitude, latitude)
        .map(at -> new Snap(at, at.metresTo(longitude, latitude), at.id(), at.id(), 0, true));
  }

  /** The positions along a route that has its path, between two points or from an origin. */
  public Optional<Line> line(Route route, @Nullable Snap from, Snap to) {
    return atlas().map(_ -> Line.of(tables, route, from, to));
  }

  /** A vertex as one end of trips. It never moves. */
  public TripEnd tripEnd(long vertex, Snap.End end) {
    var _ = nodes.end(vertex);
    return new TripEnd(new Trips(tables, nodes), Snap.node(vertex), end, Optional::empty);
  }

  /** The edge between two vertices, if it was loaded or is open now. */
  public Optional<Road> road(long from, long to) {
    Segment segment = nodes.segment(from, to);
    if (segment == null) {
      throw NotFoundException.vertex(nodes.knows(from) ? to : from);
    }
    return atlas().flatMap(atlas -> atlas.road(segment.tails()[0], segment.heads()[0]));
  }

  /** Up to {@code most} edges that touch a box, fastest first. */
  public List<Road> roads(Box box, int most) {
    refuseIfDamaged();
    return atlas().map(atlas -> atlas.roads(box, most)).orElse(List.of());
  }

  public void visitSegments(Box box, Atlas.SegmentVisitor visitor) {
    atlas().ifPresent(atlas -> atlas.visitSegments(box, visitor));
  }

  /** Up to {@code most} closed edges that touch a box. */
  public Atlas.Closures closures(Box box, int most) {
    refuseIfDamaged();
    return atlas()
        .map(atlas -> atlas.closures(box, most))
        .orElse(new Atlas.Closures(List.of(), false));
  }

  /** A change that has failed, or was lost, would make answers wrong without a sign. */
  public void refuseIfDamaged() {
    refuseIfDamaged(tables.parkedCount());
    refuseAfterLoss();
  }

  /** For a reader of the map alone, which no failed task changes. */
  public void refuseAfterLoss() {
    if (tables.mayHaveLostData()) {
      throw new BlackboardException.Refused(
          BlackboardException.Reason.UNAVAILABLE,
          "the index may be wrong, because a loss of data was accepted since it was built, or its rebuild has not finished; 'meridian load --replace FILE' builds it again from its file, with the traffic that is left");
    }
  }

  static void refuseIfDamaged(long parked) {
    if (parked > 0) {
      throw new BlackboardException.Refused(
          BlackboardException.Reason.UNAVAILABLE,
          "the index is not up to date, because tasks have failed; 'blackboard parked' says why, and 'meridian load --replace FILE' builds it again from its file");
    }
  }

  private Optional<Atlas> atlas() {
    return Optional.of(new Atlas(tables, catalog.root())).filter(Atlas::hasCoordinates);
  }

  private Standing standing(String name) {
    return Optional.ofNullable(tables.get(Standing.class, Standings.source(name, catalog.map())))
        .filter(standing -> standing.name().equals(name))
        .orElseThrow(() -> NotFoundException.origin(name));
  }
}
