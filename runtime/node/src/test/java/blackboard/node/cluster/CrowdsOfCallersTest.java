package blackboard.node.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Many callers at once each want much of a node whose tuples are well inside their quota. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CrowdsOfCallersTest {
  public static final class Library implements Program {
    record Book(long id, String text) {}

    record Draft(long id, String text) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.bag(Book.class, ids, Book::id);
      rules
          .rule("check", rules.bag(Draft.class, ids, Draft::id))
          .fire((_, _) -> {
            throw new IllegalStateException("no title");
          });
    }
  }

  private static final String TEXT = "x".repeat(100_000);
  private static final int TUPLES = 1100;

  @TempDir Path folder;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private LocalCluster cluster;
  private Blackboard client;
  private Space space;
  private List<OptionalLong> pids;

  private void start(int nodes) {
    cluster =
        LocalCluster.create(folder, new LocalCluster.Options(nodes, 0, 300L << 20, 2), _ -> {});
    cluster.up();
    pids = cluster.nodes().stream().map(cluster::pid).toList();
    client = Blackboard.connect(folder.toString());
    client.deploy("s", Library.class, Deployment.withPartitions(24));
    space = client.space("s", new Library());
  }

  @AfterEach
  void noNodeHasEnded() {
    try {
      assertThat(cluster.nodes().stream().map(cluster::pid)).isEqualTo(pids);
    } finally {
      cluster.kill(cluster.nodes());
      http.shutdownNow();
      client.close();
      cluster.close();
    }
  }

  /** The reply, once the node has room for it. */
  private JsonNode ask(String method, String path) throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(cluster.http(1).orElseThrow() + "/v1/spaces/s" + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    while (true) {
      var reply = http.send(request, HttpResponse.BodyHandlers.ofString());
      if (reply.statusCode() == 200) return JsonMapper.shared().readTree(reply.body());
      assertThat(reply.statusCode()).as(reply.body()).isIn(429, 503);
    }
  }

  private static <T> List<T> atOnce(int callers, Callable<T> call) throws InterruptedException {
    try (var threads = Executors.newCachedThreadPool()) {
      return threads.invokeAll(Stream.generate(() -> call).limit(callers).toList()).stream()
          .map(Future::resultNow)
          .toList();
    }
  }

  private void assertDrained(Callable<List<Long>> take) throws InterruptedException {
    start(3);
    LongStream.range(0, TUPLES).forEach(id -> space.write(new Library.Book(id, TEXT)));
    List<List<Long>> taken =
        atOnce(
            64,
            () -> {
              var ids = new ArrayList<Long>();
              while (ids.addAll(take.call())) {}
              return ids;
            });

    assertThat(taken.stream().flatMap(List::stream).sorted())
        .containsExactlyElementsOf(LongStream.range(0, TUPLES).boxed().toList());
  }

  @Test
  void takersOverHttpDrainAQueue() throws InterruptedException {
    assertDrained(() ->
        ask("POST", "/tuples/Book/take?max_tuples=40")
            .path("tuples")
            .valueStream()
            .map(book -> book.path("id").asLong())
            .toList());
  }

  @Test
  void javaTakersDrainAQueue() throws InterruptedException {
    assertDrained(() ->
        space.take(Match.of(Library.Book.class), 40, Duration.ZERO).stream()
            .map(Library.Book::id)
            .toList());
  }

  @Test
  void aTupleThatIsLargerThanATakesShareIsStillTaken() throws Exception {
    start(1);
    space.write(new Library.Book(1, TEXT.repeat(60)));

    assertThat(ask("POST", "/tuples/Book/take").path("tuples").path(0).path("text").asString())
        .hasSize(60 * TEXT.length());
  }

  @Test
  void parkedTasksAreListedAndExplained() throws InterruptedException {
    start(3);
    LongStream.range(0, TUPLES).forEach(id -> space.write(new Library.Draft(id, TEXT)));
    space.await(Duration.ofMinutes(1));

    assertThat(atOnce(8, () -> ask("GET", "/parked")))
        .allMatch(list -> list.path("total").asInt() == TUPLES && !list.path("tasks").isEmpty());
    assertThat(atOnce(8, () -> ask("GET", "/tuples/Draft/explain")))
        .allMatch(list -> !list.path("tuples").isEmpty());
  }

  @Test
  void pipelinedTakesThatWaitAreHeldWithinABound() throws Exception {
    start(1);
    byte[] takes =
        ("POST /v1/spaces/s/tuples/Book/take?wait_ms=60000 HTTP/1.1\r\nHost: localhost\r\nCookie: a="
                + "x".repeat(4000)
                + "\r\n\r\n")
            .repeat(200)
            .getBytes(US_ASCII);
    URI node = URI.create(cluster.http(1).orElseThrow());
    var sockets = new ArrayList<Socket>();
    try {
      for (int i = 0; i < 400; i++) {
        sockets.add(new Socket(node.getHost(), node.getPort()));
        sockets.getLast().getOutputStream().write(takes);
      }

      assertThat(ask("GET", "/tuples/Book/count").path("count").asInt(-1)).isZero();
    } finally {
      for (Socket socket : sockets) socket.close();
    }
  }
}
