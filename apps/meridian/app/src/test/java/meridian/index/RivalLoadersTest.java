package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import meridian.cut.Overview;
import meridian.graph.Block;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.GraphParts;
import meridian.graph.Pace;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.index.build.Assembly;
import meridian.index.build.Share;
import meridian.index.load.LoadRight;
import meridian.index.load.Loader;
import meridian.index.release.Leftovers;
import meridian.index.release.ServedGraph;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.IdPage;
import meridian.rules.Meridian;
import meridian.rules.Times;
import meridian.rules.Weights;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RivalLoadersTest {
  private static final String SPACE = "roads";

  @Test
  void aFirstLoaderThatWasHeldUpWritesNothingIntoTheSpaceThatAnotherFinished() {
    try (Embedded node = Embedded.start()) {
      Consumer<String> heldUp =
          step -> {
            if (step.equals(Assembly.BUILDING)) {
              loader(node, _ -> {}).load(road(1), List.of(), false);
              loader(node, _ -> {}).load(road(2), List.of(), true);
            }
          };

      assertThatThrownBy(() -> loader(node, heldUp).load(road(1), List.of(), false))
          .hasMessageContaining("taken its work over");

      var space = node.client().space(SPACE, new Meridian());
      try (Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
        RoadIndex index = RoadIndex.of(mirror.fresh(Duration.ofSeconds(30)).join());
        assertThat(index.route(1, 100, false).time()).isEqualTo(2 * 99);
      }
    }
  }

  @Test
  void aLateBatchIsRefusedButAShareGoesOnUntilTheLoadIsClosed() {
    try (Embedded node = Embedded.start()) {
      Blackboard cluster = node.client();
      cluster.deploy(SPACE, Meridian.class, Deployment.withPartitions(3));
      Space space = cluster.space(SPACE, new Meridian());
      long[] graph = {1};
      LoadRight.label(cluster, space, graph);
      var suspended = new LoadRight(cluster, space, new Share(1, 2), graph);
      var second = new LoadRight(cluster, space, new Share(2, 2), graph);
      suspended.write(page(1)).join();

      var successor = new LoadRight(cluster, space, new Share(1, 2), graph);
      assertThatThrownBy(suspended.write(page(2))::join).hasMessageContaining("its work over");
      second.write(page(3)).join();
      successor.close();
      assertThatThrownBy(second.write(page(4))::join).hasMessageContaining("its work over");
      successor.write(page(5)).join();

      assertThat(space.readAll(Match.of(IdPage.class)))
          .extracting(IdPage::page)
          .containsExactlyInAnyOrder(-1L, 1L, 3L, 5L);
    }
  }

  @Test
  void aLoaderThatWasHeldUpDoesNotDropWhatAnotherHasFinishedSince() {
    try (Embedded node = Embedded.start()) {
      Consumer<String> dying =
          step -> {
            if (step.equals(Assembly.BUILDING)) {
              throw new IllegalStateException("killed");
            }
          };
      assertThatThrownBy(() -> loader(node, dying).load(road(1), List.of(), false))
          .hasMessageContaining("killed");
      Consumer<String> heldUp =
          step -> {
            if (step.startsWith("dropping")) {
              loader(node, _ -> {}).load(road(1), List.of(), false);
            }
          };

      assertThatThrownBy(() -> loader(node, heldUp).load(road(2), List.of(), false))
          .hasMessageContaining("so it stays");
      assertThat(node.client().space(SPACE).count(Match.of(Catalog.class))).isEqualTo(1);
    }
  }

  @Test
  void aLoaderWhoseDeployCameLateLeavesTheOthersLoadAlone() {
    try (Embedded node = Embedded.start()) {
      Blackboard cluster = node.client();
      long[] other = {1};
      Consumer<String> rival =
          step -> {
            if (step.equals(Assembly.BUILDING)) {
              Space space = cluster.space(SPACE, new Meridian());
              LoadRight.label(cluster, space, other);
              assertThatThrownBy(() -> new LoadRight(cluster, space, Share.ALL, other))
                  .hasMessageContaining("its work over");
            }
          };
      loader(node, rival).load(road(1), List.of(), false);
      assertThat(cluster.space(SPACE).count(Match.of(Catalog.class))).isEqualTo(1);
    }
  }

  @Test
  void anOvertakenReleaseSendsNoWorkToACellThatIsHalfDeleted() {
    try (Embedded node = Embedded.start()) {
      loader(node, _ -> {}).load(road(1), List.of(), false);
      Space space = node.client().space(SPACE, new Meridian());
      Catalog first = space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow();
      var overtaken = new AtomicBoolean();
      Runnable overtakeOnceCellsAreSaved =
          () -> {
            space.freshVersion();
            List<Weights> late =
                space.scan(Match.of(Weights.class)).filter(row -> !first.has(row.cell())).toList();
            if (!late.isEmpty() && !overtaken.getAndSet(true)) {
              loader(node, _ -> {}).load(road(2), List.of(), true);
              // As when a batch that was on its way begins in the middle of a cell.
              space.write(late);
            }
          };
      var added = new TrafficRow(1, 2, Edit.Traffic.UNLOAD);
      var job =
          new Loader.Job(
              new Watched(
                  StoredParts.of(road(1), StoredParts.BLOCK_SIZE, Columns.TEMPORARY),
                  overtakeOnceCellsAreSaved),
              List.of(),
              true,
              Leftovers.IGNORED,
              Share.ALL,
              Columns.TEMPORARY,
              Optional.empty(),
              Optional.of(new ServedGraph.Source(first.map(), List.of(added))));

      assertThatThrownBy(() -> loader(node, _ -> {}).load(job))
          .hasMessageContaining("changed nothing");
      assertThat(space.freshVersion().parked()).isZero();
    }
  }

  /** A loader asks for ids by rank after it has saved its cells. */
  private record Watched(GraphParts parts, Runnable beforeId) implements GraphParts {
    @Override
    public int[] starts() {
      return parts.starts();
    }

    @Override
    public Block block(int index) {
      return parts.block(index);
    }

    @Override
    public boolean hasCoordinates() {
      return parts.hasCoordinates();
    }

    @Override
    public int vertexOf(long id) {
      return parts.vertexOf(id);
    }

    @Override
    public long idAt(int rank) {
      if (rank == 0) {
        beforeId.run();
      }
      return parts.idAt(rank);
    }
  }

  @Test
  void aFirstLoadDoesNotEndWithTasksParked() {
    try (Embedded node = Embedded.start()) {
      Consumer<String> failing =
          step -> {
            if (step.equals(Assembly.BUILDING)) {
              node.client()
                  .space(SPACE, new Meridian())
                  .write(
                      new Change(
                          1L << 39,
                          new Edit.Retimed(0, new long[0], new Times(new int[0], new long[0]))));
            }
          };
      assertThatThrownBy(() -> loader(node, failing).load(road(1), List.of(), false))
          .hasMessageContaining("tasks keep failing");
    }
  }

  @Test
  void editsThatCancelInAHashCodeMakeAnotherGraph() {
    assertThat(fingerprint(90, 90)).isNotEqualTo(fingerprint(91, 59));
  }

  private static long fingerprint(int one, int other) {
    EdgeList edges = new EdgeList(2);
    edges.add(0, 1, one);
    edges.add(0, 2, other);
    var parts = StoredParts.of(edges.toGraph(3), StoredParts.BLOCK_SIZE, Columns.TEMPORARY);
    return new Overview(parts, new Pace(_ -> {}, "", 3)).fingerprint();
  }

  @Test
  void aReleaseAsksTheClusterForItsReplicas() {
    try (Embedded node = Embedded.start()) {
      loader(node, _ -> {}).load(road(1), List.of(), false);
      var five = new Loader(node.client(), SPACE, Deployment.DEFAULT.withReplicas(5), _ -> {});
      assertThatThrownBy(() -> five.load(road(1), List.of(), true))
          .hasMessageContaining("5 replicas need 5 nodes");
    }
  }

  private static List<Record> page(long key) {
    return List.of(new IdPage(key, new long[0], new long[0]));
  }

  private static Loader loader(Embedded node, Consumer<String> progress) {
    return new Loader(node.client(), SPACE, Deployment.withPartitions(3), progress);
  }

  private static Graph road(int weight) {
    EdgeList edges = new EdgeList(200);
    for (int v = 1; v < 100; v++) {
      edges.addBothWays(v - 1, v, weight);
    }
    return edges.toGraph(100);
  }
}
