package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import blackboard.client.Deployment;
import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import meridian.graph.TrafficRow;
import meridian.index.load.Loader;
import meridian.index.position.Snap;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class KeptLengthsTest {
  private static final int LINKS = 1500;
  private static final long BEND = 10_000;

  /**
   * Each link of a long road has a bypass that takes just as long, and one of the two is open.
   * Changing sides changes no time anywhere, so only the cells' own rows show that a length is old.
   */
  @Test
  void aLengthIsOfItsOwnRunEvenWhereNoTimeChanges(@TempDir Path folder) throws Exception {
    var map = new MapText().node(0, 0, 0, "");
    for (long i = 1; i <= LINKS; i++) {
      map.node(i, (double) i, 0, "").node(BEND + i, (double) i - 0.5, 1, "");
      map.way(i, "highway=road", i - 1, i).way(BEND + i, "highway=road", i - 1, BEND + i, i);
    }
    try (Embedded node = Embedded.start()) {
      new Loader(node.client(), "road", Deployment.withPartitions(1), _ -> {})
          .load(map.read(folder), List.of(), false);
      Space space = MeridianSpace.open(node.client(), node.client().find("road").orElseThrow());
      try (Mirror mirror = space.mirror(64 << 20, RoadIndex.TABLES)) {
        var random = new SplittableRandom(1);
        List<RoadIndex> runs = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
          RoadIndex index = RoadIndex.of(mirror.fresh(Duration.ofMinutes(1)).join());
          runs.add(index);
          check(index, random);
          check(runs.get(Math.max(0, round - 1)), random);
          space.write(index.traffic(bypass(1 + random.nextInt(LINKS), index)).tuples());
        }
      }
    }
  }

  private static List<TrafficRow> bypass(long link, RoadIndex index) {
    int weight = index.road(link - 1, link).orElseThrow().loaded();
    return List.of(
        new TrafficRow(link - 1, link, TrafficRow.CLOSED),
        new TrafficRow(link - 1, BEND + link, 1),
        new TrafficRow(BEND + link, link, weight - 1));
  }

  private static void check(RoadIndex index, SplittableRandom random) {
    for (int trip = 0; trip < 30; trip++) {
      Snap from = Snap.node(random.nextInt(LINKS));
      Snap to = Snap.node(random.nextLong(from.from(), LINKS));
      assertThat(index.route(from, to, Route.Detail.LENGTH).metres())
          .isCloseTo(
              index.line(index.route(from, to, true), from, to).orElseThrow().metres(),
              within(1e-3));
    }
  }
}
