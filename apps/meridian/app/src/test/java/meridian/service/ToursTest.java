package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import meridian.directions.Itinerary;
import meridian.directions.Onward;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import meridian.index.load.Loader;
import meridian.index.position.Snap;
import meridian.osm.MapText;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tours with stops on roads that a car cannot come back to. */
@Timeout(120)
class ToursTest {
  private static final String ROAD = "highway=residential";
  private static final String ONE_WAY = ROAD + ",oneway=yes";
  private static final String ZONE = ROAD + ",access=destination";

  @TempDir Path folder;
  private final MapText map = new MapText();

  @Test
  void aTourInAZoneWithoutAWayOutDoesNotTryEveryPath() {
    int side = 7;
    for (long y = 0; y < side; y++) {
      for (long x = 0; x < side; x++) {
        map.node(100 + 10 * y + x, (double) x, (double) y, "");
      }
      map.way(10 + y, ZONE, LongStream.iterate(100 + 10 * y, id -> id + 1).limit(side).toArray());
      map.way(20 + y, ZONE, LongStream.iterate(100 + y, id -> id + 10).limit(side).toArray());
    }
    map.node(1, 0, -1, "").node(2, 5, -1, "").node(3, 5, -5, "");
    map.way(1, ROAD, 1, 2, 3, 1).way(2, ZONE + ",oneway=yes", 1, 100);
    var readsLeft = new AtomicLong(Long.MAX_VALUE);
    var space =
        new Interpreter() {
          @Override
          public <R extends Record> @Nullable R get(Class<R> table, long key) {
            assertThat(readsLeft.decrementAndGet()).as("reads left").isPositive();
            return super.get(table, key);
          }
        };
    space.load(map.read(folder), List.of(), new CellTree.Sizes(16, 4, 1000));
    var index = new RoadIndex(space);
    List<Snap> stops = LongStream.of(2, 101, 112, 123).mapToObj(Snap::node).toList();
    readsLeft.set(200_000);
    assertThat(Itinerary.through(index, stops, _ -> Onward.STRAIGHT).orElseThrow())
        .map(drive -> drive.route().path().length)
        .containsExactly(4, 3, 3);
  }

  @Test
  void aStopThatAClosureCutsOffDoesNotMoveToAnotherStreet() throws Exception {
    map.node(1, 0, 0, "").node(2, 2, 0, "").node(3, 4, 0, "").node(4, 6, 0, "");
    map.node(5, 2, 3, "").node(6, 6, 3, "").node(7, 6, 5, "").node(8, 2, 5, "");
    map.way(1, ONE_WAY, 1, 2, 3, 4, 6).way(2, ONE_WAY, 2, 5).way(3, ROAD, 5, 6, 7, 8, 5);
    String tour = "/route/v1/driving/0.001,0;0.005,0;0.004,0.005";
    try (var node = Embedded.start()) {
      new Loader(node.client(), "town", Deployment.withPartitions(1), _ -> {})
          .load(map.read(folder), List.of(), false);
      try (var service =
          new Service(node.client(), "town", Service.Options.privately(false), _ -> {})) {
        var client = new ServiceClient(service.url(), Optional.empty());
        assertThat(client.get(tour).at("/waypoints/1/distance").asDouble()).isZero();
        client.post("/v1/traffic", "2,3,closed");
        assertThatThrownBy(() -> client.get(tour)).hasMessageContaining("no open roads");
      }
    }
  }
}
