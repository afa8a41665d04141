package meridian.index.profile;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import meridian.index.RoadIndex;
import meridian.rules.Catalog;
import meridian.rules.FormerEdges;
import meridian.rules.FormerEdges.FormerEdge;
import meridian.rules.Incident;
import meridian.rules.LastPlaces;
import meridian.rules.LastPlaces.Spot;
import meridian.rules.RoadPlace;
import meridian.rules.SidePlace;
import meridian.rules.SideReview;
import meridian.rules.SideReview.Due;
import meridian.rules.SideReview.Round;
import meridian.rules.SideRoad;

/**
 * Holds the roads that the car's map lacks to the profiles' maps, before and after the releases of
 * one command. It notes where they lie, and forgets the traffic of those that no map has
 * (journal/traffic-belongs-to-roads.md).
 */
public final class SideReviewer {
  private static final long CACHE_BYTES = 64 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration UNFENCED_PATIENCE = Duration.ofSeconds(30);

  private final Space car;
  private final Supplier<List<Space>> profiles;
  private final long loader = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private Round own = Round.NONE;

  /** The maps that an earlier command did not get to, and that this one leaves too. */
  private List<Due> inherited = List.of();

  /** The roads that no map had before this command, while some profile had no space. */
  private final Set<Ends> spared = new HashSet<>();

  /**
   * @param profiles the spaces of those that share the car's traffic
   */
  public SideReviewer(Space car, Supplier<List<Space>> profiles) {
    this.car = car;
    this.profiles = profiles;
  }

  /**
   * Forgets what an earlier command has left, before a map can bring its roads back. If that one
   * had switched only some of its maps, this one goes on with its round instead.
   *
   * @param spaces those whose maps this command replaces
   */
  public void begin(List<String> spaces) {
    Optional<Round> earlier = round();
    List<Due> served = served();
    List<Due> left = earlier.map(it -> leftHalfway(it, served)).orElse(List.of());
    if (spaces.isEmpty()) {
      if (earlier.isPresent() && left.isEmpty()) {
        // Its loader may be alive, and about to switch.
        own = earlier.get();
        review(true, true, own.due().stream().noneMatch(served::contains));
      }
      return;
    }
    Predicate<Due> isOwn = it -> spaces.contains(car.spec().name() + it.suffix());
    inherited = left.stream().filter(isOwn.negate()).toList();
    own =
        new Round(
            loader,
            car.freshVersion().version(),
            served.stream().filter(isOwn.or(left::contains)).toList(),
            !left.isEmpty());
    if (PlacedRoad.areKeptIn(car)) {
      car.write(own);
    }
    review(true, earlier.isPresent() && left.isEmpty(), false);
  }

  private List<Due> served() {
    int prefix = car.spec().name().length();
    return Stream.concat(Stream.of(car), profiles.get().stream())
        .map(it -> new Due(it.spec().name().substring(prefix), ProfileMaps.servedMap(it)))
        .toList();
  }

  /** The profiles' maps that may yet gain a road which an earlier map of their round has lost. */
  private static List<Due> leftHalfway(Round round, List<Due> served) {
    return round.resumes() || !served.containsAll(round.due())
        ? round.due().stream().filter(it -> served.contains(it) && !it.suffix().isEmpty()).toList()
        : List.of();
  }

  /** A later command's round is left to it. */
  public void end() {
    if (PlacedRoad.areKeptIn(car) && round().isEmpty()) {
      car.write(own);
    }
    boolean isLast = inherited.isEmpty() || served().stream().noneMatch(inherited::contains);
    review(false, isLast, isLast);
  }

  private Optional<Round> round() {
    return PlacedRoad.areKeptIn(car)
        ? car.read(Match.of(Round.class).at(SideRoad.KEY))
        : Optional.empty();
  }

  private void review(boolean isFirst, boolean forgets, boolean endsRound) {
    long startNanos = System.nanoTime();
    try (Mirror cars = car.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      MirrorView view = cars.fresh(PATIENCE).join();
      var ended = new CompletableFuture<Boolean>();
      var _ = view.keep(ended);
      try {
        if (!SideMover.hasTaken(view)) {
          return;
        }
        noteIncidents(view);
        if (forgets) forgetFormerEdges(view);
        List<PlacedRoad> roads =
            PlacedRoad.allIn(view).stream().filter(it -> !it.road().isUntouched()).toList();
        var maps = ProfileMaps.of(profiles, roads.stream().map(PlacedRoad::ends).toList());
        Predicate<PlacedRoad> isInNoMap = it -> maps.find(it.ends(), it.place()).isEmpty();
        if (isFirst && maps.lacksAnyListedIn(view)) {
          roads.stream().filter(isInNoMap).map(PlacedRoad::ends).forEach(spared::add);
        }
        Predicate<PlacedRoad> isGone = isInNoMap.and(it -> forgets && !spared.contains(it.ends()));
        if (PlacedRoad.areKeptIn(car)) {
          send(view, roads, maps, isGone, endsRound);
        } else {
          forgetUnfenced(view, roads.stream().filter(isGone).toList(), startNanos);
        }
      } finally {
        ended.complete(true);
      }
    }
    car.freshVersion();
  }

  private void send(
      MirrorView view,
      List<PlacedRoad> roads,
      ProfileMaps maps,
      Predicate<PlacedRoad> isGone,
      boolean endsRound) {
    long map = RoadIndex.of(view).catalog().map();
    for (List<PlacedRoad> some :
        roads.stream().gather(Gatherers.windowFixed(PlacedRoad.IN_A_PART)).toList()) {
      List<SidePlace> found = new ArrayList<>();
      List<SidePlace> gone = new ArrayList<>();
      for (PlacedRoad side : some) {
        SidePlace seen = PlacedRoad.placeIn(view, side.road());
        Optional<RoadPlace> now = maps.find(side.ends(), side.place());
        if (isGone.test(side)) gone.add(seen);
        now.filter(it -> !it.equals(side.place()))
            .ifPresent(it -> found.add(new SidePlace(seen.id(), it, seen.run())));
      }
      car.write(new SideReview(map, own, found, gone, false));
    }
    if (endsRound) car.write(new SideReview(map, own, List.of(), List.of(), true));
  }

  /** The rules of 0.7.0 would let a loader that was paused reset roads which have come back. */
  private void forgetUnfenced(MirrorView view, List<PlacedRoad> roads, long startNanos) {
    List<PlacedRoad> gone = roads.stream().map(PlacedRoad::reset).toList();
    if (!gone.isEmpty()) {
      car.async()
          .until(() -> System.nanoTime() - startNanos > UNFENCED_PATIENCE.toNanos())
          .write(PlacedRoad.restating(car, RoadIndex.of(view).catalog().map(), gone))
          .join();
    }
  }

  private void forgetFormerEdges(MirrorView view) {
    Map<FormerEdges, List<FormerEdge>> valid = new LinkedHashMap<>();
    for (FormerEdges row : view.at(FormerEdges.class, Catalog.KEY)) {
      valid.put(
          row,
          view.at(Incident.class, Catalog.KEY)
              .find(row.incident())
              .map(it -> IncidentPlaces.formerEdges(view, it))
              .orElse(List.of()));
    }
    var maps =
        ProfileMaps.of(
            profiles,
            valid.values().stream()
                .flatMap(List::stream)
                .map(it -> new Ends(it.from(), it.to()))
                .toList());
    valid.forEach((row, edges) -> {
      List<FormerEdge> kept =
          edges.stream()
              .filter(it -> maps.find(new Ends(it.from(), it.to()), it.place()).isPresent())
              .toList();
      if (kept.isEmpty()) {
        car.remove(Match.of(FormerEdges.class).at(Catalog.KEY), row.incident());
      } else if (!kept.equals(row.edges())) {
        car.write(new FormerEdges(row.incident(), row.before(), row.after(), kept));
      }
    });
  }

  /** Services of 0.7.0 noted no places, and a road may have moved a little with each release. */
  private void noteIncidents(MirrorView view) {
    Map<Incident, List<Ends>> aside = new LinkedHashMap<>();
    MapRoads served = MapRoads.served(view);
    for (Incident incident : view.at(Incident.class, Catalog.KEY)) {
      List<Ends> lacking =
          Ends.in(incident.ends())
              .filter(it -> !served.has(it.from(), it.to(), RoadPlace.UNKNOWN, true))
              .toList();
      if (!lacking.isEmpty()) aside.put(incident, lacking);
    }
    var maps =
        ProfileMaps.of(
            profiles, aside.values().stream().flatMap(List::stream).collect(Collectors.toSet()));
    aside.forEach((incident, roads) -> {
      var places = new IncidentPlaces(view, incident);
      Map<Long, Spot> spots = IncidentPlaces.noted(view, incident);
      for (Ends road : roads) {
        maps.find(road, places.of(road)).stream()
            .flatMap(place -> IncidentPlaces.spots(road, place))
            .forEach(it -> spots.put(it.id(), it));
      }
      if (!spots.equals(IncidentPlaces.noted(view, incident))) {
        car.write(new LastPlaces(incident.id(), List.copyOf(spots.values())));
      }
    });
  }
}
