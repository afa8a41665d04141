import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Space;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JobsTest {
  private static final String SHA256_OF_ABC =
      "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

  @Test
  void aWorkerGoesRoundANodeThatNeverAnswers() throws IOException {
    Cluster cluster = Cluster.shared();
    cluster.ok("deploy", "--space", "silent", Cluster.HOME + "/examples/Jobs.java");
    Space jobs = cluster.client.space("silent");
    jobs.write(new Jobs.Job(0, "night", "abc"));
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String live = cluster.nodes().get(0).get("http").asString();
      var worker =
          List.of(
              "timeout",
              "100",
              "python3",
              Cluster.HOME + "/examples/worker.py",
              "--drain",
              "--space=silent",
              "http://127.0.0.1:" + silent.getLocalPort(),
              live);
      Command.run(new ProcessBuilder(worker)).ok();
    }
    Cluster.finish(jobs);
    assertThat(jobs.count(Match.of(Jobs.Done.class))).isEqualTo(1);
  }

  @Test
  void pythonWorkersFinishEachJobOnceIncludingOneThatWasAbandoned() {
    Cluster cluster = Cluster.shared();
    Space jobs = cluster.deploy("Jobs");
    jobs.write(new Jobs.Job(0, "night", "abc"));
    var abandoned =
        jobs.lease(Match.of(Jobs.Job.class), Duration.ofMillis(100), Cluster.PATIENCE)
            .orElseThrow();
    var again =
        jobs.lease(Match.of(Jobs.Job.class), Duration.ofMinutes(1), Cluster.PATIENCE).orElseThrow();
    assertThatThrownBy(
            () -> jobs.complete(abandoned.lease(), List.of(new Jobs.Result(0, "night", "stale"))))
        .isInstanceOf(BlackboardException.class);
    jobs.renew(again.lease(), Duration.ZERO);
    jobs.write(LongStream.range(1, 100).mapToObj(id -> new Jobs.Job(id, "night", "abc")).toList());

    var worker =
        new ArrayList<>(List.of("python3", Cluster.HOME + "/examples/worker.py", "--drain"));
    cluster.nodes().forEach(node -> worker.add(node.get("http").asString()));
    var other = CompletableFuture.supplyAsync(() -> Command.run(new ProcessBuilder(worker)));
    Command.run(new ProcessBuilder(worker)).ok();
    other.join().ok();

    Cluster.finish(jobs);
    assertThat(jobs.readAll(Match.of(Jobs.Progress.class)))
        .containsExactly(new Jobs.Progress("night", 100));
    assertThat(jobs.readAll(Match.of(Jobs.Done.class)))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 100).mapToObj(id -> new Jobs.Done(id, SHA256_OF_ABC)).toList());
    assertThat(jobs.count(Match.of(Jobs.Job.class))).isZero();
  }
}
