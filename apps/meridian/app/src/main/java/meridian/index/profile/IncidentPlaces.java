package meridian.index.profile;

import blackboard.client.MirrorView;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.index.RoadIndex;
import meridian.rules.Catalog;
import meridian.rules.FormerEdges;
import meridian.rules.FormerEdges.FormerEdge;
import meridian.rules.Incident;
import meridian.rules.LastPlaces;
import meridian.rules.LastPlaces.Spot;
import meridian.rules.RoadPlace;
import org.jspecify.annotations.Nullable;

/** Where those edges of an incident lie which the car's map lacks. */
public final class IncidentPlaces {
  private static final Spot NOWHERE = new Spot(0, RoadPlace.NOWHERE, RoadPlace.NOWHERE);

  private final MirrorView car;
  private final Incident incident;
  private @Nullable Map<Long, Spot> noted;

  IncidentPlaces(MirrorView car, Incident incident) {
    this.car = car;
    this.incident = incident;
  }

  /** Its {@link LastPlaces}, by id. */
  public static Map<Long, Spot> noted(MirrorView car, Incident incident) {
    Map<Long, Spot> spots = new TreeMap<>();
    Optional.ofNullable(car.get(LastPlaces.class, incident.id()))
        .ifPresent(row -> row.spots().forEach(it -> spots.put(it.id(), it)));
    return spots;
  }

  public static List<FormerEdge> formerEdges(MirrorView car, Incident incident) {
    return car.at(FormerEdges.class, Catalog.KEY)
        .find(incident.id())
        .filter(it -> it.areOf(incident, RoadIndex.of(car).catalog()))
        .map(FormerEdges::edges)
        .orElse(List.of());
  }

  public static RoadPlace between(@Nullable Spot from, @Nullable Spot to) {
    Spot tail = Objects.requireNonNullElse(from, NOWHERE);
    Spot head = Objects.requireNonNullElse(to, NOWHERE);
    return new RoadPlace(tail.longitude(), tail.latitude(), head.longitude(), head.latitude());
  }

  public static Stream<Spot> spots(Ends road, RoadPlace place) {
    return Stream.of(
            new Spot(road.from(), place.fromLongitude(), place.fromLatitude()),
            new Spot(road.to(), place.toLongitude(), place.toLatitude()))
        .filter(it -> it.longitude() != RoadPlace.NOWHERE);
  }

  RoadPlace of(Ends road) {
    return between(spot(road.from()), spot(road.to()));
  }

  private @Nullable Spot spot(long id) {
    if (noted == null) noted = noted(car, incident);
    return Optional.ofNullable(noted.get(id)).or(() -> MapRoads.served(car).spot(id)).orElse(null);
  }
}
