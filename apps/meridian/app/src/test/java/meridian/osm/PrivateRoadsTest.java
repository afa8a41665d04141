package meridian.osm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.build.CellTree;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A car uses private roads to reach the places on them, and for nothing else. */
class PrivateRoadsTest {
  private static final String ROAD = "highway=residential";
  private static final int SIDE = 5;

  @TempDir Path folder;

  private RoadIndex load(MapText map) {
    var space = new Interpreter();
    space.load(map.read(folder), List.of(), new CellTree.Sizes(4, 2, 1000));
    return new RoadIndex(space);
  }

  /** A drive runs east from node 2 to node 4, which is 55 m from a motorway. */
  private static MapText estate(String drive, String gate) {
    var map = new MapText().node(1, 0, 0, "").node(2, 1, 0, "").node(3, 2, 0, gate);
    map.node(4, 5, 0, "").node(5, 5.5, -30, "").node(6, 5.5, 30, "");
    map.way(1, ROAD, 6, 1, 2, 5).way(2, drive, 2, 3, 4);
    return map.way(3, "highway=motorway", 5, 6);
  }

  private static Snap house(RoadIndex index, Snap.End end) {
    return index.tripEnd(4900, 100, end, 10_000).orElseThrow().onNetwork();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          highway=residential,access=private > '' > 4
          highway=service,service=driveway,access=private > '' > 4
          highway=service,motor_vehicle=delivery > '' > 4
          highway=service > barrier=gate,access=private > 4
          highway=service,access=private > barrier=lift_gate,access=private > 4
          highway=service > barrier=gate,locked=yes > 3
          highway=service,access=no > '' > 2
          highway=track > '' > 2
          """)
  void aHouseIsReachedAsFarAsItsDriveAllows(String drive, String gate, long last) {
    RoadIndex index = load(estate(drive, gate));
    long[] there = index.route(Snap.node(1), house(index, Snap.End.FINISH), true).path();
    long[] back = index.route(house(index, Snap.End.START), Snap.node(1), true).path();
    assertThat(there).contains(last).doesNotContain(6);
    assertThat(back).contains(last).doesNotContain(6);
  }

  @Test
  void aCarOnTheMotorwayStaysThere() {
    RoadIndex index = load(estate("highway=track", ""));
    assertThat(index.snap(5400, 0, Snap.End.START).orElseThrow().to()).isEqualTo(6);
    RoadFilter north = RoadFilter.heading(0, 30);
    assertThat(index.tripEnd(5000, 0, Snap.End.START, 999, north).orElseThrow().nearest().to())
        .isEqualTo(6);
  }

  @Test
  void aPrivateGateThatRoadsLeadRoundIsABarrier() {
    RoadIndex index = load(estate(ROAD, "barrier=gate,access=private").way(4, ROAD, 4, 5));
    Snap beforeGate = index.snap(1900, 0, Snap.End.START).orElseThrow();
    assertThat(index.route(beforeGate, Snap.node(4), true).path()).endsWith(2, 5, 4);
  }

  @Test
  void anEstateWithTwoGatesIsNoShortcut() {
    MapText map = estate(ROAD, "barrier=gate,access=private");
    map.node(7, 3, 1, "barrier=gate,access=private").node(8, 3, 2, "");
    RoadIndex index = load(map.way(4, ROAD, 4, 7, 8).way(5, ROAD, 8, 6));
    assertThat(index.route(2, 8, true).path()).doesNotContain(4);
    assertThat(index.route(2, 4, true).path()).containsExactly(2, 3, 4);
  }

  private static MapText town(int seed, String reserved, Set<Long> touched) {
    var random = new SplittableRandom(seed);
    var map = new MapText();
    for (long node = 0; node < SIDE * SIDE; node++) {
      map.node(node, node % SIDE + random.nextDouble(0.4), (double) Math.floorDiv(node, SIDE), "");
      for (long other : new long[] {node % SIDE == 0 ? -1 : node - 1, node - SIDE}) {
        String access =
            List.of("yes", "yes", "destination", "destination", reserved).get(random.nextInt(5));
        if (other >= 0) {
          map.way(100 * node + other, ROAD + ",access=" + access, node, other);
          touched.addAll(access.equals(reserved) ? List.of(node, other) : List.of());
        }
      }
    }
    return map;
  }

  @Test
  void privateRoadsAreNoShortcutEvenToOrFromAZone() {
    int compared = 0;
    for (int seed = 0; seed < 40; seed++) {
      Set<Long> touched = new HashSet<>();
      RoadIndex without = load(town(seed, "no", touched));
      RoadIndex with = load(town(seed, "private", touched));
      for (long from = 0; from < SIDE * SIDE; from++) {
        for (long to = 0; to < SIDE * SIDE; to++) {
          Route route = with.route(from, to, false);
          assertThat(route.reachable()).isTrue();
          if (!touched.contains(from) && without.hasVertex(to)) {
            Route before = without.route(from, to, false);
            if (before.reachable() && before.zoneCrossings() == 0) {
              assertThat(route.time()).as("%d: %d to %d", seed, from, to).isEqualTo(before.time());
              compared++;
            }
          }
        }
      }
    }
    assertThat(compared).isGreaterThan(3000);
  }
}
