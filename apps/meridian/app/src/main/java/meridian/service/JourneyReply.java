package meridian.service;

import blackboard.web.Response;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.rules.transit.Entry;
import meridian.transit.Timetable;
import meridian.transit.network.Footways;
import meridian.transit.network.Position;
import meridian.transit.network.Run;
import meridian.transit.network.Stops;
import meridian.transit.search.Access;
import meridian.transit.search.Journey;
import meridian.transit.search.Spot;
import meridian.transit.street.Drives;
import org.jspecify.annotations.Nullable;

/** Writes journeys as JSON. Each time has the offset of the place where it applies. */
final class JourneyReply {
  private static final int MOST_DRAWN_METRES = 10_000;

  private final Surroundings around;
  private final Stops stops;
  private final Optional<Drives> drives;
  private final boolean geometry;

  JourneyReply(Surroundings around, Optional<Drives> drives, boolean geometry) {
    this.around = around;
    this.stops = around.live().network.stops;
    this.drives = drives;
    this.geometry = geometry;
  }

  Response response(List<Journey> journeys, Spot from, Spot to) {
    Map<String, Object> reply = new LinkedHashMap<>(Map.of("run", around.live().run));
    if (drives.isPresent()) reply.put("road_run", around.roads().orElseThrow().version());
    reply.put("journeys", journeys.stream().map(it -> fields(it, from, to)).toList());
    return Response.json(reply);
  }

  private Map<String, Object> fields(Journey journey, Spot from, Spot to) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("departure", time(journey.departure(), from));
    fields.put("arrival", time(journey.arrival(), to));
    fields.put("changes", journey.changes());
    fields.put("legs", journey.legs().stream().map(this::fields).toList());
    return fields;
  }

  private Map<String, @Nullable Object> fields(Journey.Leg leg) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put(
        "mode",
        leg instanceof Journey.Way way ? way.mode().name().toLowerCase(Locale.ROOT) : "ride");
    fields.put("trip", leg instanceof Journey.Ride ride ? ride.run().trip().id() : null);
    addEnd("from", leg.from(), fields);
    addEnd("to", leg.to(), fields);
    fields.put("departure", time(leg.departure(), leg.from()));
    fields.put("arrival", time(leg.arrival(), leg.to()));
    if (leg instanceof Journey.Ride ride) addVehicle(ride, fields);
    if (geometry) fields.put("geometry", path(leg).stream().map(JourneyReply::degrees).toList());
    return fields;
  }

  private List<Position> path(Journey.Leg leg) {
    Position from = leg.from().position();
    Position to = leg.to().position();
    return switch (leg) {
      case Journey.Ride ride ->
          Arrays.stream(ride.course().berths(), ride.board(), ride.alight() + 1)
              .mapToObj(berth -> stops.position(around.live().network.berths.stop(berth)))
              .toList();
      case Journey.Way way when way.mode() == Access.Mode.DRIVE ->
          Stream.of(List.of(from), drives.orElseThrow().path(to), List.of(to))
              .flatMap(List::stream)
              .toList();
      case Journey.Way way ->
          around
              .footways()
              .path(
                  from,
                  to,
                  Math.min(
                      MOST_DRAWN_METRES,
                      Footways.metresIn((int) (way.arrival() - way.departure()))));
    };
  }

  private void addEnd(String end, Spot spot, Map<String, @Nullable Object> fields) {
    fields.put(end + "_stop", spot.isStop() ? stops.get(spot.stop()).id() : null);
    if (spot.isStop()) fields.put(end + "_name", stops.get(spot.stop()).name());
    fields.put(end, degrees(spot.position()));
  }

  private static List<Double> degrees(Position position) {
    return List.of(position.longitude() / 1e6, position.latitude() / 1e6);
  }

  private void addVehicle(Journey.Ride ride, Map<String, @Nullable Object> fields) {
    Run run = ride.run();
    Run plan = run.isLive() ? run.plan() : run;
    fields.put(
        "planned_departure", plan == null ? null : time(ride.departureOf(plan), ride.from()));
    fields.put("planned_arrival", plan == null ? null : time(ride.arrivalOf(plan), ride.to()));
    fields.put("live", run.isLive());
    Timetable timetable = ride.course().part().timetable;
    fields.put("timetable", timetable.name());
    if (run.trip().route() != Entry.NONE) {
      Entry.Route route = timetable.routes().get(run.trip().route());
      fields.put("route", route.id());
      fields.put("route_name", route.name());
      fields.put("route_type", route.type());
    }
    int pattern = run.trip().pattern();
    String sign = pattern == Entry.NONE ? "" : timetable.signs().get(pattern).at(ride.board());
    if (sign.isEmpty()) sign = run.trip().headsign();
    if (!sign.isEmpty()) fields.put("headsign", sign);
  }

  private String time(long second, Spot where) {
    return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
        Instant.ofEpochSecond(second)
            .atZone(where.isStop() ? stops.zone(where.stop()) : stops.zoneAt(where.position())));
  }
}
