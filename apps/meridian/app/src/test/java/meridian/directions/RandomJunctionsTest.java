package meridian.directions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import meridian.directions.Maneuver.Side;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import meridian.index.position.Snap;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A driver who sees the roads, and is given only the steps, drives the route. */
class RandomJunctionsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 300);
  private static final long START = 100;
  private static final long CENTRE = 101;
  private static final long TWIN = 102;
  private static final String LANE = "service";

  /** The most important first. */
  private static final List<String> CLASSES =
      List.of("trunk", "primary", "residential", "trunk_link", LANE);

  /** The angle is that of the turn into it, with the left negative. */
  private record Arm(long end, int angle, String highway, String name) {
    static Arm random(long end, int angle, SplittableRandom random) {
      return new Arm(
          end,
          angle,
          CLASSES.get(random.nextInt(CLASSES.size())),
          List.of("", "A", "B").get(random.nextInt(3)));
    }

    boolean sharesName(Arm other) {
      return !name.isEmpty() && name.equals(other.name);
    }

    boolean isDrivewayOf(Arm street) {
      return highway.equals(LANE) && !street.highway.equals(LANE) && !sharesName(street);
    }

    String tags() {
      return "highway=" + highway + (name.isEmpty() ? "" : ",name=" + name);
    }
  }

  @TempDir Path folder;

  private RoadIndex load(MapText map) {
    var space = new Interpreter();
    space.load(map.read(folder), List.of(), new CellTree.Sizes(4, 2, 1000));
    return new RoadIndex(space);
  }

  private static List<Step> steps(RoadIndex index, long from, long to) {
    var drive = new Drive(Snap.node(from), Snap.node(to), index.route(from, to, true));
    List<Piece> pieces = Piece.of(index, drive);
    List<Step> steps = Step.along(index.streets(), pieces);
    assertThat(steps).flatMap(Step::pieces).isEqualTo(pieces);
    return steps.subList(1, steps.size());
  }

  private static void place(MapText map, long node, double bearing, double distance) {
    double radians = Math.toRadians(bearing);
    map.node(node, 10 + distance * Math.sin(radians), 10 + distance * Math.cos(radians), "");
  }

  /** With a twin, some of the roads begin at a node that is a few centimetres from the centre. */
  private RoadIndex junction(Arm in, List<Arm> arms, int heading, boolean hasTwin) {
    var map = new MapText();
    place(map, CENTRE, 0, 0);
    place(map, START, heading + 180, 2);
    map.way(START, in.tags(), START, CENTRE);
    if (hasTwin) {
      place(map, TWIN, 7 * heading, 0.001 * (heading % 3));
      map.way(TWIN, in.tags(), CENTRE, TWIN);
    }
    for (Arm arm : arms) {
      place(map, arm.end, heading + arm.angle, 2);
      map.way(arm.end, arm.tags(), hasTwin && arm.end % 2 == 1 ? TWIN : CENTRE, arm.end);
    }
    return load(map);
  }

  @Test
  void atAJunctionTheStepsLeadToTheRoutesRoad() {
    int untold = 0;
    int forks = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      Arm in = Arm.random(START, 180, random);
      List<Arm> arms = new ArrayList<>();
      for (int angle : random.ints(-90, 91).distinct().limit(1 + random.nextInt(4)).toArray()) {
        long end = arms.size() + 1L;
        arms.add(
            random.nextInt(3) == 0
                ? new Arm(end, angle, in.highway, in.name)
                : Arm.random(end, angle, random));
      }
      int heading = random.nextInt(360);
      RoadIndex plain = junction(in, arms, heading, false);
      RoadIndex twinned = junction(in, arms, heading, true);
      for (Arm arm : arms) {
        List<Maneuver> told = steps(plain, START, arm.end).stream().map(Step::maneuver).toList();
        assertThat(steps(twinned, START, arm.end))
            .map(Step::maneuver)
            .as("seed %d", seed)
            .isEqualTo(told);
        Maneuver.Type type = told.isEmpty() ? Maneuver.Type.NEW_NAME : told.getFirst().type();
        List<Arm> taken =
            switch (type) {
              case NEW_NAME -> unprompted(in, arms);
              case FORK -> keepingTo(told.getFirst().side(), in, arms, arm);
              case TURN, CONTINUE, END_OF_ROAD ->
                  Side.of(arm.angle) == told.getFirst().side() ? List.of(arm) : List.of();
              default -> arm.highway.startsWith("trunk") ? List.of(arm) : List.of();
            };
        assertThat(taken)
            .as("seed %d: %s from %s among %s", seed, told, in, arms)
            .containsOnly(arm);
        untold += told.isEmpty() && arms.size() > 1 ? 1 : 0;
        forks += type == Maneuver.Type.FORK ? 1 : 0;
      }
    }
    assertThat(List.of(untold, forks)).allMatch(count -> count > SEEDS / 6);
  }

  /** One driver goes straight on, one follows the name, and one keeps to the greater roads. */
  private static List<Arm> unprompted(Arm in, List<Arm> arms) {
    List<Arm> streets = arms.stream().filter(arm -> !arm.isDrivewayOf(in)).toList();
    List<Arm> seen = streets.isEmpty() ? arms : streets;
    List<Arm> named = straightest(arms, in::sharesName);
    List<Arm> taken = new ArrayList<>(straightest(seen, _ -> true));
    taken.addAll(
        named.isEmpty()
            ? straightest(seen, arm -> CLASSES.indexOf(arm.highway) <= CLASSES.indexOf(in.highway))
            : named);
    return taken;
  }

  private static List<Arm> straightest(List<Arm> arms, Predicate<Arm> wanted) {
    return arms.stream()
        .filter(wanted)
        .min(Comparator.comparingInt(arm -> Math.abs(arm.angle)))
        .stream()
        .toList();
  }

  /** A driver who is sent into a street does not count driveways among its branches. */
  private static List<Arm> keepingTo(Side side, Arm in, List<Arm> arms, Arm sought) {
    List<Arm> ahead =
        arms.stream()
            .filter(arm -> sought.highway.equals(LANE) || !arm.isDrivewayOf(in))
            .filter(arm -> Math.abs(arm.angle) <= (side == Side.STRAIGHT ? 70 : 50))
            .sorted(Comparator.comparingInt(Arm::angle))
            .toList();
    return side == Side.STRAIGHT
        ? ahead.subList(1, ahead.size() - 1).stream().filter(sought::equals).toList()
        : List.of(side == Side.SLIGHT_LEFT ? ahead.getFirst() : ahead.getLast());
  }

  @Test
  void aRoundaboutsExitsCountByRoadsHoweverTheyShareItsNodes() {
    for (int seed = 0; seed < SEEDS / 5; seed++) {
      var random = new SplittableRandom(seed);
      int clockwise = seed % 2 == 0 ? -1 : 1;
      var map =
          new MapText()
              .way(
                  200,
                  "highway=primary,junction=roundabout,driving_side=right",
                  200,
                  201,
                  202,
                  203,
                  200);
      int roads = 0;
      for (int node = 0; node < 4; node++) {
        place(map, 200 + node, clockwise * 90 * node, 0.2);
        for (int i = random.nextInt(node == 0 ? 3 : 4); i < 3; i++) {
          place(map, ++roads, clockwise * (90 * node + 30 * (i - 1)), 2);
          map.way(roads, "highway=road,name=" + roads, 200 + node, roads);
        }
      }
      RoadIndex index = load(map);
      for (int from = 1; from <= roads; from++) {
        for (int exit = 1; exit < roads; exit++) {
          int to = (from + exit - 1) % roads + 1;
          assertThat(steps(index, from, to))
              .as("seed %d, from %d", seed, from)
              .map(step -> step.maneuver().type(), Step::exit, step -> step.street().name())
              .containsExactly(
                  tuple(Maneuver.Type.ROUNDABOUT, exit, "" + to),
                  tuple(Maneuver.Type.EXIT_ROUNDABOUT, exit, "" + to));
        }
      }
      assertThat(steps(index, 203, 1)).map(Step::exit).containsExactly(1);
    }
  }

  @Test
  void aRoadThatABanByAViaWayForbidsIsNoChoice() {
    var map = new MapText().node(1, 0, 0, "").node(2, 1, 0, "").node(3, 2, 0, "");
    map.node(4, 3, 0.1, "").node(5, 3, -0.1, "");
    map.way(1, "highway=road", 1, 2).way(2, "highway=road", 2, 3);
    map.way(3, "highway=road", 3, 4).way(4, "highway=road", 3, 5);
    RoadIndex index = load(map.restriction("restriction=no_left_turn", "from:w1 via:w2 to:w3"));
    assertThat(steps(index, 1, 5)).isEmpty();
    assertThat(steps(index, 2, 5)).hasSize(1);
  }
}
