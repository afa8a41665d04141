package meridian.directions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import meridian.graph.Graph;
import meridian.graph.SplitMap;
import meridian.graph.TrafficRow;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.build.CellTree;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a car turns round, on a road that runs east through nodes 1 to 4. */
class TurningRoundTest {
  private static final String MAIN = "highway=trunk";
  private static final String STREET = "highway=residential";

  @TempDir Path folder;
  private final Interpreter space = new Interpreter();
  private final MapText map = new MapText().node(1, 0, 0, "").node(2, 2, 0, "").node(4, 90, 0, "");

  private void road(String tags, String third) {
    map.node(3, 3, 0, third).way(1, tags, 1, 2).way(2, tags, 2, 3, 4);
  }

  private RoadIndex load(Graph graph) {
    space.load(graph, List.of(), new CellTree.Sizes(4, 2, 1000));
    return new RoadIndex(space);
  }

  private RoadIndex load() {
    return load(map.read(folder));
  }

  /** From just past node 2, heading east, back to node 1. */
  private static Drive reroute(RoadIndex index) {
    Snap car =
        index
            .tripEnd(2500, 0, Snap.End.START, 10, RoadFilter.heading(90, 10))
            .orElseThrow()
            .nearest();
    return new Drive(car, Snap.node(1), index.route(car, Snap.node(1), true));
  }

  private static void assertTurns(RoadIndex index, Drive drive, String path, int millis) {
    long[] nodes = drive.route().path();
    assertThat(Arrays.toString(nodes)).isEqualTo(path);
    double driven = drive.from().isNode() ? 0 : -index.moves().weight(nodes[0], nodes[1]) / 2.0;
    for (int i = 1; i < nodes.length; i++) {
      driven += index.moves().weight(nodes[i - 1], nodes[i]);
    }
    assertThat((double) drive.route().time()).isCloseTo(driven + millis, within(1.0));
    assertThat(Piece.of(index, drive).stream().mapToLong(Piece::millis).sum())
        .isEqualTo(drive.route().time());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          highway=trunk > highway=service > 0.3 > [2, 3, 5, 3, 2, 1] > 20000
          highway=trunk > highway=residential > 7 > [2, 3, 5, 3, 2, 1] > 20000
          highway=secondary > highway=service,access=private > 0.3 > [2, 3, 2, 1] > 600000
          highway=tertiary > highway=service > 0.3 > [2, 3, 5, 3, 2, 1] > 20000
          highway=tertiary > highway=residential > 9 > [2, 3, 2, 1] > 60000
          highway=tertiary > highway=primary > 9 > [2, 3, 5, 3, 2, 1] > 60000
          """)
  void aCarTurnsInAJunctionOfAMainRoadOnlyAsALastResort(
      String road, String side, double length, String path, int millis) {
    road(road, "");
    map.node(5, 3, length, "").way(3, side, 3, 5);
    RoadIndex index = load();
    assertTurns(index, reroute(index), path, millis);
  }

  @ParameterizedTest
  @CsvSource({"mini_roundabout", "turning_circle", "turning_loop"})
  void aCarTurnsAtACircle(String kind) {
    road(MAIN, "highway=" + kind);
    RoadIndex index = load();
    assertTurns(index, reroute(index), "[2, 3, 2, 1]", 20_000);
  }

  @Test
  void aCarTurnsWhereItsRoadIsClosed() {
    road(MAIN, "");
    RoadIndex index = load();
    index.traffic(List.of(new TrafficRow(3, 4, TrafficRow.CLOSED))).tuples().forEach(space::write);
    space.runInStages();
    assertTurns(index, reroute(index), "[2, 3, 2, 1]", 60_000);
  }

  private void ringAtThirdNode() {
    map.node(3, 3, 0, "").node(6, 3.2, -0.2, "").node(7, 3.4, 0, "").node(8, 3.2, 0.2, "");
    map.way(5, STREET + ",junction=roundabout", 3, 6, 7, 8, 3);
  }

  @Test
  void aCarThatTurnsAtARoundaboutDrivesItsLap() {
    ringAtThirdNode();
    map.way(1, STREET, 1, 2, 3);
    RoadIndex index = load();
    assertTurns(index, reroute(index), "[2, 3, 6, 7, 8, 3, 2, 1]", 0);
  }

  /** The carriageway that leaves lies north of the one that comes, and the ring turns left. */
  @Test
  void anExitBehindTheEntryTakesALapThoughTheyShareANode() {
    ringAtThirdNode();
    map.node(9, 2, 0.2, "").node(10, 2, -0.9, "");
    map.way(1, STREET + ",oneway=yes", 2, 3, 9).way(2, STREET + ",oneway=yes", 3, 10);
    RoadIndex index = load();
    assertThat(index.route(2, 9, true).path()).containsExactly(2, 3, 6, 7, 8, 3, 9);
    assertThat(index.route(2, 10, true).path()).containsExactly(2, 3, 10);
  }

  /** A car from node 1 may not turn left at node 2, for node 9. */
  private void banLeftTurn(String side) {
    road(MAIN, "");
    map.node(9, 2, 1, "").way(9, STREET, 2, 9).node(5, 3, -1, "").way(3, side, 3, 5);
    map.restriction("restriction=no_left_turn", "from:w1 via:n2 to:w9");
  }

  private static Drive toSideStreet(RoadIndex index) {
    Route route = index.route(1, 9, true);
    return new Drive(Snap.node(1), Snap.node(9), route);
  }

  @Test
  void aCarLeavesTheMainRoadToTurnRoundAfterABan() {
    banLeftTurn(STREET);
    RoadIndex index = load();
    assertTurns(index, toSideStreet(index), "[1, 2, 3, 5, 3, 2, 9]", 0);
  }

  @Test
  void itTurnsOnTheMainRoadWhereAllElseIsFarSlower() {
    banLeftTurn(STREET + ",oneway=yes");
    RoadIndex index = load();
    assertTurns(index, toSideStreet(index), "[1, 2, 3, 2, 9]", SplitMap.GUARDED_TURN_MILLIS);
  }
}
