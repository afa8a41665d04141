package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.node.Embedded;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.index.Graphs;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Leftovers;
import meridian.index.release.ServedGraph;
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

  /** This asserts an open bug. Once it is fixed, the edge is carried over. */
  @Test
  void aFarEdgeThatIsAddedMeanwhileIsStillLeftOver() {
    rebuild(
        false,
        step -> {
          if (step.startsWith("carrying traffic")) {
            rig.ok("POST /v1/traffic", "1,1600,7");
          }
        });
    assertThat(heard.traffic)
        .extracting(Leftovers.Left::row)
        .containsExactly(new TrafficRow(1, 1600, 7));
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
