package blackboard.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.net.Credentials;
import blackboard.node.Main;
import blackboard.node.cluster.FreePorts;
import blackboard.node.process.Shelf.Box;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that an operator runs on a real machine, each as a process. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeCommandTest {
  private static final String NODE = "node --listen 127.0.0.1:0 --data ";
  private static final int HEAP_MIB = 256;

  @TempDir Path folder;
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void nodesAndClientsWorkTogetherOverTls() throws Exception {
    assertThat(start("credentials keys").waitFor()).isZero();
    Process first = start(NODE + "one --create --credentials keys");
    String address = awaitServing(first);
    String other = awaitServing(start(NODE + "two --credentials keys --join " + address));
    try (Blackboard client = Blackboard.connect(other, Credentials.find(folder.resolve("keys")))) {
      client.deploy("shelf", Shelf.class, Deployment.withPartitions(2));
      client.space("shelf", new Shelf()).write(Shelf.boxes(0, 100));
      assertThat(client.space("shelf", new Shelf()).count(Match.of(Box.class))).isEqualTo(100);
    }
    assertThat(refusal(NODE + "one")).contains("another node is using one");

    first.toHandle().destroy();
    assertThat(first.inputReader().lines()).anyMatch(line -> line.endsWith(" stopping"));
    assertThat(first.waitFor()).isEqualTo(143);
  }

  @Test
  void aNodeThatWaitsToJoinIsAliveButNotReady() throws Exception {
    // The seed's port stays bound, so that nothing else can answer there.
    try (var seed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var http = HttpClient.newHttpClient()) {
      int port = FreePorts.take(2);
      Process node =
          start(
              "node --data one --listen 127.0.0.1:%d --http 127.0.0.1:%d --join 127.0.0.1:%d"
                  .formatted(port, port + 1, seed.getLocalPort()));
      assertThat(node.inputReader().lines().anyMatch(line -> line.contains("cannot join yet")))
          .isTrue();
      Function<String, HttpResponse<String>> get =
          path ->
              http.sendAsync(
                      HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (port + 1) + path))
                          .build(),
                      HttpResponse.BodyHandlers.ofString())
                  .join();
      assertThat(get.apply("/health").statusCode()).isEqualTo(200);
      assertThat(get.apply("/metrics").body()).contains("blackboard_problems 1");
      assertThat(get.apply("/ready").body()).contains("not_ready", "waiting to join");
    }
  }

  @Test
  void aNodeIsHealthyFromItsFirstAnswerUntilItIsReady() throws Exception {
    int port = FreePorts.take(2);
    Process node =
        start(
            "node --data one --create --listen 127.0.0.1:%d --http 127.0.0.1:%d"
                .formatted(port, port + 1));
    List<Integer> health = new ArrayList<>();
    var http = HttpClient.newHttpClient();
    Function<String, CompletableFuture<Integer>> get =
        path ->
            http.sendAsync(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (port + 1) + path))
                        .build(),
                    HttpResponse.BodyHandlers.discarding())
                .handle((reply, _) -> reply == null ? 0 : reply.statusCode());
    // This finds the node's own port closed, and leaves the service's connection to it resting.
    CompletableFuture<Integer> early = CompletableFuture.completedFuture(0);
    do {
      if (early.isDone()) early = get.apply("/v1/cluster/map");
      health.add(get.apply("/health").join());
    } while (get.apply("/ready").join() != 200 && node.isAlive());
    health.add(get.apply("/health").join());
    http.shutdownNow();

    assertThat(health.stream().dropWhile(status -> status == 0)).containsOnly(200);
  }

  /** Its table fits a heap of 512 MiB, and not one of 160. */
  public static final class Bulky implements Program {
    static final long[] TABLE = new long[6_000_000];

    record Job(long id) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Job.class, rules.hashed(Long.class), job -> job.id() + TABLE[0]);
    }
  }

  @Test
  void aNodeThatCannotLoadAProgramDoesNotBlameTheRequest() throws Exception {
    String address = awaitServing(start(Main.class, 512, NODE + "one --create"));
    try (Blackboard client = Blackboard.connect(address, Optional.empty())) {
      client.deploy("s", Bulky.class, Deployment.withPartitions(1));
    }
    int port = FreePorts.take(2);
    String small =
        "node --data two --listen 127.0.0.1:%d --http 127.0.0.1:%d --join %s"
            .formatted(port, port + 1, address);
    awaitServing(start(Main.class, 160, small));
    var count = URI.create("http://127.0.0.1:%d/v1/spaces/s/tuples/Job/count".formatted(port + 1));
    try (var http = HttpClient.newHttpClient()) {
      HttpResponse<String> reply;
      do {
        reply =
            http.send(HttpRequest.newBuilder(count).build(), HttpResponse.BodyHandlers.ofString());
      } while (reply.statusCode() == 503 && !reply.body().contains("failed to start"));

      assertThat(reply.statusCode()).as(reply.body()).isEqualTo(503);
    }
  }

  @Test
  void aMistakeGetsItsRemedyAndNoStackTrace() throws Exception {
    assertThat(refusal(NODE + "data")).contains("--join", "--create");
    assertThat(refusal(NODE + "data --create --credentials none")).contains("token is missing");
    String open = "node --data data --create --listen 0.0.0.0:0";
    assertThat(refusal(open)).contains("--advertise");
    assertThat(refusal(open + " --advertise localhost:1")).contains("blackboard credentials");
  }

  /** Runs a node beside a thread that, at a byte on stdin, fills the heap and keeps it full. */
  static final class BesideAHoarder {
    private static Object[] hoard = {};

    public static void main(String[] args) {
      Thread.ofPlatform().daemon().start(BesideAHoarder::fillHeap);
      Main.main(args);
    }

    private static void fillHeap() {
      new Scanner(System.in, UTF_8).nextLine();
      int size = 1 << 20;
      while (true) {
        try {
          hoard = new Object[] {hoard, new byte[size]};
        } catch (OutOfMemoryError _) {
          size /= 2;
        }
      }
    }
  }

  @Test
  void aNodeWhoseHeapStaysFullExits() throws Exception {
    Process node = start(BesideAHoarder.class, HEAP_MIB, NODE + "one --create");
    awaitServing(node);
    node.outputWriter().append('\n').flush();
    assertThat(node.waitFor()).isEqualTo(1);
  }

  private Process start(String words) throws IOException {
    return start(Main.class, HEAP_MIB, words);
  }

  private Process start(Class<?> main, int heapMib, String words) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx" + heapMib + "m", "-cp", System.getProperty("java.class.path")));
    command.add(main.getName());
    command.addAll(List.of(words.split(" ", -1)));
    var builder = new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
    builder.environment().remove(Credentials.VARIABLE);
    started.add(builder.start());
    return started.getLast();
  }

  private String refusal(String words) throws IOException, InterruptedException {
    Process process = start(words);
    String said = process.inputReader().lines().collect(Collectors.joining("\n"));
    assertThat(process.waitFor()).as(said).isEqualTo(1);
    assertThat(said).doesNotContain("\tat ");
    return said;
  }

  private static String awaitServing(Process node) {
    String line =
        node.inputReader()
            .lines()
            .filter(said -> said.contains("serving"))
            .findFirst()
            .orElseThrow();
    return line.substring(line.lastIndexOf(' ') + 1);
  }
}
