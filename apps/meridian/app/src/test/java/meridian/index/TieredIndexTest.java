package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Backup;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Leftovers;
import meridian.index.release.ServedGraph;
import meridian.rules.Blueprint;
import meridian.rules.Blueprints;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Delivery;
import meridian.rules.IdPage;
import meridian.rules.Releasing;
import meridian.rules.Steer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  private static Space load(
      String name, Graph graph, List<Origin> origins, CellTree.Sizes sizes, Blueprints layout) {
    int partitions = 2 * layout.blueprint.tiers();
    return load(
        loader(name, partitions).layingOut(layout.blueprint), name, graph, origins, sizes, true);
  }

  private static Loader loader(String name, int partitions) {
    return new Loader(node.client(), name, Deployment.withPartitions(partitions), _ -> {});
  }

  private static Space load(
      String name,
      Graph graph,
      List<Origin> origins,
      CellTree.Sizes sizes,
      boolean tiers,
      int partitions) {
    return load(loader(name, partitions), name, graph, origins, sizes, tiers);
  }

  private static Space load(
      Loader loader,
      String name,
      Graph graph,
      List<Origin> origins,
      CellTree.Sizes sizes,
      boolean tiers) {
    var parts = StoredParts.of(graph, 16, Columns.TEMPORARY);
    loader.load(
        new Loader.Job(
            parts,
            origins,
            true,
            Leftovers.IGNORED,
            Share.ALL,
            Columns.TEMPORARY,
            Optional.of(tiers)),
        sizes);
    return MeridianSpace.open(node.client(), node.client().find(name).orElseThrow());
  }

  /** As a service does, it sends traffic through a space's doors. */
  private static void change(Trial trial, Space space, Mirror mirror) {
    write(trial.change(fresh(mirror)), space, mirror);
  }

  private static void write(List<Record> tuples, Space space, Mirror mirror) {
    Blueprint blueprint = MeridianSpace.blueprint(space.spec());
    boolean hasDoors =
        blueprint.isMadeWithDoors()
            || fresh(mirror).catalog().map() >= Catalog.FIRST_MAP_BEHIND_NEW_DOORS;
    space.write(
        tuples.stream()
            .map(it ->
                hasDoors && it instanceof Change one
                    ? Delivery.of(List.of(one), blueprint.doors()).getFirst()
                    : it)
            .toList());
  }

  private static RoadIndex fresh(Mirror mirror) {
    return RoadIndex.of(mirror.fresh(WAIT).join());
  }

  @ParameterizedTest
  @EnumSource(names = {"PAIRED", "THREE_DOORS", "TALL"})
  void answersAreExactThroughTrafficNewEdgesAndOrigins(Blueprints layout) {
    for (int seed = 0; seed < 12; seed++) {
      var trial = new Trial(seed);
      Space space =
          load(
              "trial" + seed,
              trial.graph,
              List.copyOf(trial.origins.values()),
              trial.sizes,
              layout);
      try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
        for (int round = 0; round < 8; round++) {
          change(trial, space, mirror);
          trial.check(fresh(mirror));
        }
      }
      node.client().drop("trial" + seed);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, PAIRED", "2, TALL_PAIRED", "4, THREE_DOORS", "2, TALL"})
  void aReleaseCarriesTrafficFromAnyTierToAnyOtherAndThenLetsRunsOverlapAgain(
      int leaf, Blueprints layout) {
    var edges = new EdgeList(2000);
    for (int v = 1; v < 1000; v++) {
      edges.addBothWays(v - 1, v, 1);
    }
    Graph road = edges.toGraph(1000);
    String name = "released" + layout.blueprint.tiers();
    Space space = load(name, road, List.of(), new CellTree.Sizes(leaf, 2, 800), layout);
    assertThat(MeridianSpace.blueprint(space.spec())).isEqualTo(layout.blueprint);
    try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
      write(fresh(mirror).traffic(everyEdge(3)).tuples(), space, mirror);
      load(name, road, List.of(), new CellTree.Sizes(7, 3, 800), layout);
      assertThat(fresh(mirror).route(1, 1000, false).time()).isEqualTo(3 * 999);
      assertThat(space.count(Match.of(Releasing.Building.class))).isZero();

      write(fresh(mirror).traffic(everyEdge(5)).tuples(), space, mirror);
      assertThat(fresh(mirror).route(1, 1000, false).time()).isEqualTo(5 * 999);

      node.advance(Duration.ofMinutes(12));
      while (space.count(Match.of(Catalog.class)) > 2) {
        node.advance(Duration.ofSeconds(1));
      }
      assertThat(space.count(Match.of(IdPage.class))).isOne();
      assertThat(space.parked(1).tasks()).isEmpty();
    }
  }

  /** The space stays open under the rules without tiers, as a running service has it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void aSpaceWithoutTiersMovesToThemByARelease(int seed) {
    var trial = new Trial(seed);
    String name = "moved" + seed;
    int partitions = 3 + 2 * seed;
    List<Origin> origins = List.copyOf(trial.origins.values());
    Space space = load(name, trial.graph, origins, trial.sizes, false, partitions);
    try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
      Graph served = ServedGraph.read(space, _ -> {}).graph();
      assertThat(served).usingRecursiveComparison().isEqualTo(trial.graph);
      Record late = fresh(mirror).define(origins.getFirst());

      load(name, served, List.of(), trial.sizes, true, partitions);
      assertThat(MeridianSpace.table(node.client().find(name).orElseThrow()).tiers())
          .isEqualTo(partitions < 12 ? 3 : 4);
      assertThat(space.count(Match.of(Releasing.Building.class))).isZero();
      space.write(late);
      for (int round = 0; round < 8; round++) {
        change(trial, space, mirror);
        trial.check(fresh(mirror));
      }
      // The retired map is deleted while runs overlap.
      node.advance(Duration.ofMinutes(12));
      trial.check(fresh(mirror));
      assertThat(space.parked(1).tasks()).isEmpty();
    }
    node.client().drop(name);
  }

  @Test
  void aMoveThatIsCutShortLeavesTheOldMapServedInJointRuns() {
    for (int seed = 0; seed < 4; seed++) {
      var trial = new Trial(seed);
      List<Origin> origins = List.copyOf(trial.origins.values());
      Space space = load("short" + seed, trial.graph, origins, trial.sizes, false, 16);
      // 0.3.0 added the tiers before it built.
      space.write(new Steer(new Steer.Dealt(false)));
      space.freshVersion();
      node.client()
          .deploy(
              "short" + seed, ProgramMaker.of(Blueprint.IN_PLACE).getClass(), Deployment.DEFAULT);
      space.write(new Steer(new Steer.Begin(1, 7, 1000)));
      space.write(new Steer(new Steer.Abandon(1)));
      try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
        for (int round = 0; round < 8; round++) {
          change(trial, space, mirror);
          trial.check(fresh(mirror));
        }
      }
      assertThat(space.parked(1).tasks()).isEmpty();
      node.client().drop("short" + seed);
    }
  }

  @Test
  void aMovedSpaceThatIsRestoredOnOtherPartitionsHasNoTiersUntilItMovesAgain(@TempDir Path folder)
      throws IOException {
    var trial = new Trial(3);
    load("before", trial.graph, List.copyOf(trial.origins.values()), trial.sizes, false, 16);
    load("before", trial.graph, List.of(), trial.sizes, true, 16);
    Backup.save(node.client(), "before", folder.resolve("backup"));
    Restore.from(folder.resolve("backup"), node.client(), Optional.of("after"), OptionalInt.of(5));
    assertThat(MeridianSpace.table(node.client().find("after").orElseThrow()).tiers()).isOne();

    Space space = load("after", trial.graph, List.of(), trial.sizes, true, 5);
    assertThat(MeridianSpace.table(space.spec()).tiers()).isEqualTo(3);
    try (Mirror mirror = space.mirror(16 << 20, RoadIndex.TABLES)) {
      for (int round = 0; round < 8; round++) {
        change(trial, space, mirror);
        trial.check(fresh(mirror));
      }
      node.advance(Duration.ofMinutes(12));
      trial.check(fresh(mirror));
      assertThat(space.parked(1).tasks()).isEmpty();
    }
  }

  private static List<TrafficRow> everyEdge(int weight) {
    return LongStream.range(1, 1000).mapToObj(id -> new TrafficRow(id, id + 1, weight)).toList();
  }
}
