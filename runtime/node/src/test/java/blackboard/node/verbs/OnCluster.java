package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Space;
import blackboard.node.Ran;
import blackboard.node.cluster.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  static String run(int exit, String... words) {
    Ran ran = Ran.on(nodes.path(), Stream.of(words).map(word -> word.replace('\'', '"')));
    assertThat(ran.exit()).as(ran.err()).isEqualTo(exit);
    return (exit == 1 ? ran.err() : ran.out()).strip().replace('"', '\'');
  }

  static String runOn(String input, int exit, String... words) {
    InputStream usual = System.in;
    System.setIn(new ByteArrayInputStream(input.replace('\'', '"').getBytes(UTF_8)));
    try {
      return run(exit, words);
    } finally {
      System.setIn(usual);
    }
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
