package blackboard.node.verbs;

import blackboard.api.Program;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Space;
import blackboard.node.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test class three node processes, and each test a space of its own. */
@Timeout(180)
abstract class OnCluster {
  static final Duration LONG = Duration.ofSeconds(60);
  static final int PARTITIONS = 6;

  static LocalCluster nodes;
  static Blackboard cluster;
  private static int spaces;

  @BeforeAll
  static void start(@TempDir Path folder) {
    nodes = LocalCluster.create(folder.resolve("cluster"), LocalCluster.Options.small(3), _ -> {});
    nodes.up();
    cluster = connect();
  }

  @AfterAll
  static void stop() {
    cluster.close();
    nodes.down();
    nodes.close();
  }

  static Blackboard connect() {
    return Blackboard.connect(nodes.path().toString());
  }

  static Space deploy(Program program) {
    String name = "space" + ++spaces;
    cluster.deploy(name, program.getClass(), Deployment.withPartitions(PARTITIONS));
    return cluster.space(name, program);
  }

  static void restart(int node) {
    nodes.kill(node);
    nodes.start(node);
    nodes.awaitHealthy(LONG);
  }

  static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  static List<Workshop.Note> notes(long from, long to) {
    return LongStream.range(from, to)
        .mapToObj(id -> new Workshop.Note(id, "note " + id % 10))
        .toList();
  }
}
