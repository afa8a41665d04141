package meridian.osrm;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import meridian.directions.Maneuver;
import meridian.directions.Piece;
import meridian.directions.Step;
import meridian.directions.Turn;
import meridian.graph.Street;
import meridian.index.position.Located;
import tools.jackson.core.JsonGenerator;

/** Writes one leg's steps and summary. */
final class StepWriter {
  /** A place nearer to the road than this is on neither side of it. */
  private static final double BESIDE_METRES = 5;

  private final Reply reply;
  private final JsonGenerator json;
  private final Geometry geometry;
  private final RouteQuery.Leg leg;

  StepWriter(Reply reply, Geometry geometry, RouteQuery.Leg leg) {
    this.reply = reply;
    this.json = reply.json;
    this.geometry = geometry;
    this.leg = leg;
  }

  /** Writes the fields that a route, a leg and a step have alike. */
  static void writeTotals(Reply reply, List<Piece> pieces) {
    long millis = 0;
    for (Piece piece : pieces) {
      millis += piece.millis();
    }
    reply.json.writeName("distance");
    reply.tenths(metres(pieces));
    reply.json.writeName("duration");
    reply.seconds(millis);
    reply.json.writeName("weight");
    reply.seconds(millis);
  }

  private static double metres(List<Piece> pieces) {
    double metres = 0;
    for (Piece piece : pieces) {
      metres += piece.metres();
    }
    return metres;
  }

  void write(List<Step> steps) {
    json.writeStringProperty("summary", summary(steps)).writeArrayPropertyStart("steps");
    steps.forEach(step -> reply.object(() -> writeStep(step)));
    if (!steps.isEmpty()) {
      reply.object(() -> writeArrival(steps.getLast().turns().getLast().out()));
    }
    json.writeEndArray();
  }

  /** Names the two roads that are driven farthest, in the order of driving. */
  private static String summary(List<Step> steps) {
    Map<String, Double> metresByRoad = new LinkedHashMap<>();
    for (Step step : steps) {
      Street street = step.street();
      if (street.isNamed()) {
        String road = street.name().isEmpty() ? street.ref() : street.name();
        metresByRoad.merge(road, metres(step.pieces()), Double::sum);
      }
    }
    List<String> longest =
        metresByRoad.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(2)
            .map(Map.Entry::getKey)
            .toList();
    return metresByRoad.keySet().stream()
        .filter(longest::contains)
        .collect(Collectors.joining(", "));
  }

  private void writeStep(Step step) {
    Turn turn = step.turns().getFirst();
    Located at = turn.at();
    boolean departs = step.maneuver().type() == Maneuver.Type.DEPART;
    writeTotals(reply, step.pieces());
    geometry.write(
        reply, step.pieces().isEmpty() ? List.of(at, at) : Geometry.lineOf(step.pieces()));
    writeStreet(step.street(), turn.out().street());
    writeUnlessEmpty("destinations", step.street().destinations());
    writeUnlessEmpty("exits", step.street().exit());
    beginManeuver(
        word(step.maneuver().type()), at, departs ? 0 : turn.bearingBefore(), step.bearing());
    writeUnlessEmpty(
        "modifier", departs ? side(leg.from(), at, turn.out()) : word(step.maneuver().side()));
    if (step.exit() > 0) {
      json.writeNumberProperty("exit", step.exit());
    }
    json.writeEndObject().writeArrayPropertyStart("intersections");
    for (int i = 0; i < step.turns().size(); i++) {
      if (i == 0 && departs) {
        writeEnd(at, "out", turn.out().bearing(), turn.out().street());
      } else if (i == 0 || !step.turns().get(i).others().isEmpty()) {
        writeIntersection(step.turns().get(i));
      }
    }
    json.writeEndArray();
  }

  private void writeArrival(Turn.Road road) {
    Located at = leg.pieces().getLast().to();
    writeTotals(reply, List.of());
    geometry.write(reply, List.of(at, at));
    writeStreet(road.street(), road.street());
    beginManeuver("arrive", at, road.bearing(), 0);
    writeUnlessEmpty("modifier", side(leg.to(), at, road));
    json.writeEndObject().writeArrayPropertyStart("intersections");
    writeEnd(at, "in", road.behind().bearing(), Street.UNKNOWN);
    json.writeEndArray();
  }

  private void writeStreet(Street named, Street driven) {
    json.writeStringProperty("name", named.name());
    writeUnlessEmpty("ref", named.ref());
    json.writeStringProperty("mode", driven.is(Street.FERRY) ? "ferry" : "driving");
    json.writeStringProperty("driving_side", driven.is(Street.KEEP_LEFT) ? "left" : "right");
  }

  private void beginManeuver(String type, Located at, int bearingBefore, int bearingAfter) {
    json.writeObjectPropertyStart("maneuver").writeStringProperty("type", type);
    reply.location(at);
    json.writeNumberProperty("bearing_before", bearingBefore);
    json.writeNumberProperty("bearing_after", bearingAfter);
  }

  /** At either end of a leg, the intersection has only the road that the car is on. */
  private void writeEnd(Located at, String role, int bearing, Street ahead) {
    json.writeStartObject();
    reply.location(at);
    json.writeArrayPropertyStart("bearings").writeNumber(bearing).writeEndArray();
    json.writeArrayPropertyStart("entry").writeBoolean(true).writeEndArray();
    json.writeNumberProperty(role, 0);
    writeClasses(ahead);
    json.writeEndObject();
  }

  private void writeIntersection(Turn turn) {
    // A car that turns round leaves by the road that it came on.
    Turn.Road in = turn.in().bearing() == turn.out().bearing() ? turn.out() : turn.in();
    List<Turn.Road> roads = new ArrayList<>(turn.others());
    roads.add(turn.out());
    if (!in.equals(turn.out())) {
      roads.add(in);
    }
    roads.sort(Comparator.comparingInt(Turn.Road::bearing));
    json.writeStartObject();
    reply.location(turn.at());
    reply.array("bearings", roads, road -> json.writeNumber(road.bearing()));
    reply.array("entry", roads, road -> json.writeBoolean(road.allowed()));
    json.writeNumberProperty("in", roads.indexOf(in));
    json.writeNumberProperty("out", roads.indexOf(turn.out()));
    writeClasses(turn.out().street());
    json.writeEndObject();
  }

  private void writeClasses(Street street) {
    List<String> classes = new ArrayList<>(0);
    if (street.kind() == Street.Kind.MOTORWAY) classes.add("motorway");
    if (street.is(Street.TOLL)) classes.add("toll");
    if (street.is(Street.TUNNEL)) classes.add("tunnel");
    if (street.is(Street.FERRY)) classes.add("ferry");
    if (street.is(Street.DESTINATION_ONLY)) classes.add("restricted");
    if (!classes.isEmpty()) {
      reply.array("classes", classes, json::writeString);
    }
  }

  private void writeUnlessEmpty(String name, String text) {
    if (!text.isEmpty()) {
      json.writeStringProperty(name, text);
    }
  }

  private static String side(Stop stop, Located at, Turn.Road road) {
    double toTheRight = stop.metresRightOf(at, road.bearing());
    return Math.abs(toTheRight) < BESIDE_METRES ? "" : toTheRight > 0 ? "right" : "left";
  }

  private static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
