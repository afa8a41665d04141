package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import meridian.graph.Earth;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.isochrone.Isochrones;
import meridian.index.position.Snap;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Point;

/** Holds the areas to the routes between their place and the points along each street. */
class IsochronesTest {
  private static final int SEEDS = Integer.getInteger("seeds", 24);
  private static final int SIDE = 9;
  private static final long[] LIMITS = {30_000, 70_000, 200_000};

  /** The time for two squares of ten metres, at the streets' 25 km/h. */
  private static final long BLUR_MILLIS = 3000;

  @TempDir Path folder;

  @Test
  void aPointOfARoadIsInsideJustIfItsRouteIsWithinTheLimit() {
    Map<Boolean, Integer> seen = new HashMap<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      int west = seed % 4 == 3 ? 179_995 : 0;
      RoadIndex index = town(west, random);
      Snap.End end = random.nextBoolean() ? Snap.End.START : Snap.End.FINISH;
      Snap centre = index.tripEnd(longitude(west, 4.3), 4000, end, 1000).orElseThrow().onNetwork();
      Isochrones areas = index.isochrones(centre, end, LIMITS[2]).orElseThrow();
      for (long limit : LIMITS) {
        MultiPolygon area = areas.within(limit);
        assertThat(area.isValid()).isTrue();
        assertThat(area.equalsExact(areas.within(limit))).isTrue();
        for (int i = 0; i < 2 * SIDE * SIDE; i++) {
          double east = Math.floorDiv(i, 2) % SIDE + (i % 2 == 0 ? 0.5 : 0);
          double north = Math.floorDiv(i, 2 * SIDE) + (i % 2 == 0 ? 0 : 0.5);
          Snap.End other = end == Snap.End.START ? Snap.End.FINISH : Snap.End.START;
          Snap snap = index.snap(longitude(west, east), (int) (north * 1000), other).orElseThrow();
          Route route =
              end == Snap.End.START
                  ? index.route(centre, snap, false)
                  : index.route(snap, centre, false);
          if (snap.metres() < 1
              && (route.reachable()
                  ? Math.abs(route.time() - limit) > BLUR_MILLIS
                  : snap.connected())) {
            Point point =
                area.getFactory().createPoint(new Coordinate((west + east) / 1000, north / 1000));
            boolean isWithin = route.reachable() && route.time() <= limit;
            assertThat(area.contains(point))
                .as("seed %d: %s, %s", seed, snap, route)
                .isEqualTo(isWithin);
            seen.merge(isWithin, 1, Integer::sum);
          }
        }
      }
    }
    assertThat(seen.values()).hasSize(2).allMatch(count -> count > 50 * SEEDS);
  }

  private static int longitude(int west, double east) {
    return (int) Math.round(Earth.shortWay((west + east) * 1000));
  }

  /**
   * A lattice with gaps, one-way streets, zones, closures and contraflows, and sometimes with open
   * cells.
   */
  private RoadIndex town(int west, SplittableRandom random) {
    var map = new MapText();
    List<TrafficRow> traffic = new ArrayList<>();
    long way = 0;
    for (int node = 0; node < SIDE * SIDE; node++) {
      map.node(node, longitude(west, node % SIDE) / 1000.0, Math.floorDiv(node, SIDE), "");
      for (int other : new int[] {node % SIDE == 0 ? -1 : node - 1, node - SIDE}) {
        if (other >= 0 && random.nextInt(6) > 0) {
          String tag =
              List.of("oneway=yes", "oneway=-1", "access=destination", "")
                  .get(Math.min(3, random.nextInt(10)));
          map.way(++way, "highway=road," + tag, node, other);
          if (random.nextInt(12) == 0) {
            traffic.add(new TrafficRow(node, other, TrafficRow.CLOSED));
          }
          if (tag.equals("oneway=yes") && way % 2 == 0) {
            traffic.add(new TrafficRow(node, other, TrafficRow.CLOSED));
            traffic.add(new TrafficRow(other, node, 16_000));
          }
        }
      }
    }
    var space = new Interpreter();
    space.load(
        map.read(folder), List.of(), new CellTree.Sizes(6, 2, random.nextInt(3) == 0 ? 8 : 1000));
    var index = new RoadIndex(space);
    index.traffic(traffic).tuples().forEach(space::write);
    space.runInStages();
    return index;
  }
}
