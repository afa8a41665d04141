package meridian.osrm;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import meridian.directions.Maneuver;
import meridian.directions.Step;
import meridian.directions.Turn;
import meridian.graph.Street;
import meridian.index.position.Located;

/** Writes one leg's steps and summary. */
final class StepWriter {
  /** A place nearer to the road than this is on neither side of it. */
  private static final double BESIDE_METRES = 5;

  private final Reply reply;
  private final Geometry geometry;
  private final RouteQuery.Leg leg;

  StepWriter(Reply reply, Geometry geometry, RouteQuery.Leg leg) {
    this.reply = reply;
    this.geometry = geometry;
    this.leg = leg;
  }

  void write(List<Step> steps) {
    reply.name("summary").text(summary(steps)).name("steps").open('[');
    steps.forEach(step -> reply.object(() -> writeStep(step)));
    if (!steps.isEmpty()) {
      reply.object(() -> writeArrival(steps.getLast().turns().getLast().out()));
    }
    reply.close(']');
  }

  /** Names the two roads that are driven farthest, in the order of driving. */
  private static String summary(List<Step> steps) {
    Map<String, Double> metresByRoad = new LinkedHashMap<>();
    for (Step step : steps) {
      Street street = step.street();
      if (street.isNamed()) {
        String road = street.name().isEmpty() ? street.ref() : street.name();
        metresByRoad.merge(road, step.metres(), Double::sum);
      }
    }
    List<Map.Entry<String, Double>> roads = new ArrayList<>(metresByRoad.entrySet());
    var longest = new ArrayList<String>(2);
    while (longest.size() < 2 && !roads.isEmpty()) {
      var road = Collections.max(roads, Map.Entry.comparingByValue());
      roads.remove(road);
      longest.add(road.getKey());
    }
    metresByRoad.keySet().retainAll(longest);
    return String.join(", ", metresByRoad.keySet());
  }

  private void writeStep(Step step) {
    Turn turn = step.turns().getFirst();
    Located at = turn.at();
    boolean departs = step.maneuver().type() == Maneuver.Type.DEPART;
    Totals.of(step.pieces()).write(reply);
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
      reply.name("exit").number(step.exit());
    }
    reply.close('}').name("intersections").open('[');
    Turn[] turns = step.turns().toArray(Turn[]::new);
    for (int i = 0; i < turns.length; i++) {
      if (i == 0 && departs) {
        writeEnd(at, "out", turn.out().bearing(), turn.out().street());
      } else if (i == 0 || !turns[i].others().isEmpty()) {
        writeIntersection(turns[i]);
      }
    }
    reply.close(']');
  }

  private void writeArrival(Turn.Road road) {
    Located at = leg.pieces().getLast().to();
    Totals.NOTHING.write(reply);
    geometry.write(reply, List.of(at, at));
    writeStreet(road.street(), road.street());
    beginManeuver("arrive", at, road.bearing(), 0);
    writeUnlessEmpty("modifier", side(leg.to(), at, road));
    reply.close('}').name("intersections").open('[');
    writeEnd(at, "in", road.behind().bearing(), Street.UNKNOWN);
    reply.close(']');
  }

  private void writeStreet(Street named, Street driven) {
    reply.name("name").text(named.name());
    writeUnlessEmpty("ref", named.ref());
    reply.name("mode").word(modeOn(driven));
    reply.name("driving_side").word(driven.is(Street.KEEP_LEFT) ? "left" : "right");
  }

  private void beginManeuver(String type, Located at, int bearingBefore, int bearingAfter) {
    reply.name("maneuver").open('{').name("type").word(type);
    reply.location(at);
    reply.name("bearing_before").number(bearingBefore);
    reply.name("bearing_after").number(bearingAfter);
  }

  /** At either end of a leg, the intersection has only the road that the car is on. */
  private void writeEnd(Located at, String role, int bearing, Street ahead) {
    reply.open('{');
    reply.location(at);
    reply.name("bearings").open('[').number(bearing).close(']');
    reply.name("entry").open('[').flag(true).close(']');
    reply.name(role).number(0);
    writeClasses(ahead);
    reply.close('}');
  }

  private void writeIntersection(Turn turn) {
    // A car that turns round leaves by the road that it came on.
    int out = turn.others().size();
    int in = turn.in().bearing() == turn.out().bearing() ? out : out + 1;
    Turn.Road[] roads = turn.others().toArray(new Turn.Road[out + 2]);
    roads[out] = turn.out();
    roads[out + 1] = turn.in();
    int[] clockwise = byBearing(roads, in + 1);
    reply.open('{');
    reply.location(turn.at());
    reply.name("bearings").open('[');
    for (int road : clockwise) {
      reply.number(roads[road].bearing());
    }
    reply.close(']').name("entry").open('[');
    for (int road : clockwise) {
      reply.flag(roads[road].allowed());
    }
    reply.close(']');
    reply.name("in").number(rank(roads, in + 1, in)).name("out").number(rank(roads, in + 1, out));
    writeClasses(turn.out().street());
    reply.close('}');
  }

  /** The numbers of the first few roads, clockwise from north. */
  private static int[] byBearing(Turn.Road[] roads, int count) {
    int[] order = new int[count];
    for (int road = 0; road < count; road++) {
      order[rank(roads, count, road)] = road;
    }
    return order;
  }

  private static int rank(Turn.Road[] roads, int count, int road) {
    int rank = 0;
    for (int other = 0; other < count; other++) {
      int order = roads[other].bearing() - roads[road].bearing();
      rank += order < 0 || (order == 0 && other < road) ? 1 : 0;
    }
    return rank;
  }

  private void writeClasses(Street street) {
    List<String> classes = new ArrayList<>(0);
    if (street.kind() == Street.Kind.MOTORWAY) classes.add("motorway");
    if (street.is(Street.TOLL)) classes.add("toll");
    if (street.is(Street.TUNNEL)) classes.add("tunnel");
    if (street.is(Street.FERRY)) classes.add("ferry");
    if (street.is(Street.DESTINATION_ONLY)) classes.add("restricted");
    if (!classes.isEmpty()) {
      reply.array("classes", classes, reply::word);
    }
  }

  private void writeUnlessEmpty(String name, String text) {
    if (!text.isEmpty()) {
      reply.name(name).text(text);
    }
  }

  private static String side(Stop stop, Located at, Turn.Road road) {
    double toTheRight = stop.metresRightOf(at, road.bearing());
    return Math.abs(toTheRight) < BESIDE_METRES ? "" : toTheRight > 0 ? "right" : "left";
  }

  private static String word(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static String modeOn(Street street) {
    if (street.is(Street.FERRY)) {
      return "ferry";
    }
    return street.is(Street.WALKED) ? "walking" : street.is(Street.CYCLED) ? "cycling" : "driving";
  }
}
