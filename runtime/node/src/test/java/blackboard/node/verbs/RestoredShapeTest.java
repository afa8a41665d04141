package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.node.Ran;
import blackboard.node.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restore gives back a space's replicas and tiers, or says that it has not. */
@Timeout(300)
class RestoredShapeTest {
  record Row(long key) {}

  public static class Flat implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      rules.table(Row.class, rules.ranged(8), Row::key);
    }
  }

  public static class Tiered implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      rules.inTiersInPlace(rules.table(Row.class, rules.ranged(8), Row::key), 1, 1);
    }
  }

  @TempDir Path folder;

  @Test
  void fiveReplicasComeBackAndLossesAreNamed() {
    try (var nodes =
        LocalCluster.create(folder.resolve("c"), LocalCluster.Options.small(5), _ -> {})) {
      nodes.up();
      try (Blackboard cluster = Blackboard.connect(nodes.path().toString())) {
        cluster.deploy("old", Flat.class, Deployment.withPartitions(2).withReplicas(5));
        cluster.deploy("old", Tiered.class, Deployment.DEFAULT);
        run("backup", "--space=old");

        assertThat(run("restore", "--space=same")).isEmpty();
        assertThat(replicas(cluster, "same")).isEqualTo(5);
        assertThat(run("restore", "--space=wider", "--partitions=3", "--replicas=3"))
            .contains("tiers")
            .doesNotContain("replicas");
        assertThat(replicas(cluster, "wider")).isEqualTo(3);

        nodes.scale(4);
        assertThat(run("restore", "--space=fewer")).contains("3 replicas, not the 5");
        assertThat(replicas(cluster, "fewer")).isEqualTo(3);
      } finally {
        nodes.kill(nodes.nodes());
      }
    }
  }

  /** Returns what the command wrote to stderr. */
  private String run(String... words) {
    Ran ran =
        Ran.on(
            folder.resolve("c"),
            Stream.concat(Stream.of(words), Stream.of(folder.resolve("backup").toString())));
    assertThat(ran.exit()).as(ran.err()).isZero();
    return ran.err();
  }

  private static int replicas(Blackboard cluster, String name) {
    var map = cluster.client().confirmedMap().join();
    return map.replicasOf(map.space(name).orElseThrow().spec().id());
  }
}
