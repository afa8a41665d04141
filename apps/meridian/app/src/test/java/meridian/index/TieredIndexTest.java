package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.rules.Releasing;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cells are so small here that every tier has some. */
@Timeout(180)
class TieredIndexTest {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static Embedded node;

  @BeforeAll
  static void start() {
    node = Embedded.start();
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  private static Space load(String name, Graph graph, List<Origin> origins, CellTree.Sizes sizes) {
    var parts = StoredParts.of(graph, 16, Columns.TEMPORARY);
    new Loader(node.client(), name, Deployment.withPartitions(6), _ -> {})
        .load(
            new Loader.Job(
                parts,
                origins,
                true,
                Leftovers.IGNORED,
                Share.ALL,
                Columns.TEMPORARY,
                Optional.of(true)),
            sizes);
    return MeridianSpace.open(node.client(), node.client().find(name).orElseThrow());
  }

  private static RoadIndex fresh(Mirror mirror) {
    return RoadIndex.of(mirror.fresh(WAIT).join());
  }

  @Test
  void answersAreExactThroughTrafficNewEdgesAndOrigins() {
    for (int seed = 0; seed < 12; seed++) {
      var trial = new Trial(seed);
      Space space =
          load("trial" + seed, trial.graph, List.copyOf(trial.origins.values()), trial.sizes);
      try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
        for (int round = 0; round < 8; round++) {
          space.write(trial.change(fresh(mirror)));
          trial.check(fresh(mirror));
        }
      }
      node.client().drop("trial" + seed);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 3", "2, 6"})
  void aReleaseCarriesTrafficFromAnyTierToAnyOtherAndThenLetsRunsOverlapAgain(int leaf, int tiers) {
    var edges = new EdgeList(2000);
    for (int v = 1; v < 1000; v++) {
      edges.addBothWays(v - 1, v, 1);
    }
    Graph road = edges.toGraph(1000);
    String name = "released" + tiers;
    Space space = load(name, road, List.of(), new CellTree.Sizes(leaf, 2, 800));
    assertThat(MeridianSpace.table(space.spec()).tiers()).isEqualTo(tiers);
    try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
      space.write(fresh(mirror).traffic(everyEdge(3)).tuples());
      load(name, road, List.of(), new CellTree.Sizes(7, 3, 800));
      assertThat(fresh(mirror).route(1, 1000, false).time()).isEqualTo(3 * 999);
      assertThat(space.count(Match.of(Releasing.Building.class))).isZero();

      space.write(fresh(mirror).traffic(everyEdge(5)).tuples());
      assertThat(fresh(mirror).route(1, 1000, false).time()).isEqualTo(5 * 999);
    }
  }

  private static List<TrafficRow> everyEdge(int weight) {
    return LongStream.range(1, 1000).mapToObj(id -> new TrafficRow(id, id + 1, weight)).toList();
  }
}
