package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import blackboard.node.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Real processes with small heaps, none of which may end during a test. */
record SmallCluster(int nodes, long megabytes, int cores) {
  void run(Path folder, Consumer<Blackboard> test) throws Exception {
    var options = new LocalCluster.Options(nodes, 0, megabytes << 20, cores);
    try (LocalCluster cluster = LocalCluster.create(folder, options, _ -> {})) {
      try {
        cluster.up();
        List<OptionalLong> pids = cluster.nodes().stream().map(cluster::pid).toList();
        try (Blackboard client = Blackboard.connect(folder.toString())) {
          test.accept(client);
        }
        assertThat(cluster.nodes().stream().map(cluster::pid)).isEqualTo(pids);
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
  }
}
