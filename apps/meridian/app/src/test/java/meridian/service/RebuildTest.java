package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.node.Embedded;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.StoredParts;
import meridian.index.Graphs;
import meridian.index.RoadIndex;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Release;
import meridian.index.release.ServedGraph;
import meridian.rules.Change;
import meridian.rules.Edit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Releases without a file, of a space that was loaded without tiers. */
@Timeout(300)
class RebuildTest {
  private static final int PARTITIONS = 12;

  private final FeedRig rig = new FeedRig(Embedded.start());
  private final HeardLeftovers heard = new HeardLeftovers();

  @BeforeEach
  void loadAndServe() throws Exception {
    rig.loader(PARTITIONS, _ -> {}).load(job(Graphs.grid(40), false, Optional.empty()));
    rig.serve(_ -> {});
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void keyedOriginsFailNoTaskAfterAMoveToTiers() {
    rebuild(false, _ -> {});
    rebuild(true, _ -> {});
    for (char name = 'a'; name < 'm'; name++) {
      rig.ok("POST /v1/origins", name + ",1,", "Idempotency-Key", "key-" + name);
    }
    assertThat(rig.space().freshVersion().parked()).isZero();
    assertThat(rig.ok("GET /v1/origins", "").path("origins")).hasSize(12);
  }

  @Test
  void farEdgesThatAreAddedMeanwhileStay() {
    Set<String> added = new HashSet<>();
    var random = new Random(1);
    for (boolean tiers : List.of(false, true, true)) {
      rebuild(
          tiers,
          step -> {
            if (step.matches("(letting the|carrying traffic|switching|ordering).*")) {
              for (int i = 0; i < 3; i++) {
                String row =
                    "%d,%d,7".formatted(1 + random.nextInt(700), 900 + random.nextInt(700));
                rig.ok("POST /v1/traffic", row);
                added.add("[" + row + "]");
              }
            }
          });
      assertThat(heard.traffic).isEmpty();
      assertThat(rig.changes()).containsExactlyInAnyOrderElementsOf(added);
    }
  }

  @Test
  void onlyALoaderUnloadsAnEdge() {
    String route = "GET /v1/route?from=1&to=2";
    rig.ok("POST /v1/traffic", "1,2,1 1,1600,7");
    try (var mirror = rig.space().mirror(1 << 20, RoadIndex.TABLES)) {
      var edge = Release.read(mirror, view -> RoadIndex.of(view).segment(1, 2));
      rig.space()
          .write(
              new Change(
                  edge.cell(),
                  new Edit.Traffic(edge.tails(), edge.heads(), new int[] {Edit.Traffic.UNLOAD})));
    }
    assertThat(rig.ok(route, "").path("time").asInt()).isOne();

    rebuild(false, _ -> {});
    rig.ok("POST /v1/traffic", "1,1600,reset");
    assertThat(rig.ok("GET /v1/route?from=1&to=1600", "").path("time").asInt()).isGreaterThan(7);
  }

  private void rebuild(boolean tiers, Consumer<String> progress) {
    rig.loader(PARTITIONS, progress)
        .reload(served -> job(served.graph(), tiers, Optional.of(served.source())));
  }

  private Loader.Job job(Graph graph, boolean tiers, Optional<ServedGraph.Source> source) {
    var parts = StoredParts.of(graph, StoredParts.BLOCK_SIZE, Columns.TEMPORARY);
    return new Loader.Job(
        parts, List.of(), true, heard, Share.ALL, Columns.TEMPORARY, Optional.of(tiers), source);
  }
}
