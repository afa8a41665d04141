package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Space;
import blackboard.node.cluster.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Each load here would take several times the node's heap, if nothing bounded it. */
@Timeout(180)
class GreedyReadersTest {
  private static final int ROWS = 4000;

  record Doc(long id, String text) {}

  record Hoard(long size) {}

  record Line(long log, long number, String text) {}

  record Measure(long from, long to) {}

  static final class Docs implements Program {
    @Override
    public void define(Rules rules) {
      var _ = rules.table(Doc.class, rules.hashed(Long.class), Doc::id);
      var lines = rules.table(Line.class, rules.hashed(Long.class), Line::log, Line::number);
      rules.query(
          Measure.class,
          (measure, snapshot) -> {
            long length = 0;
            for (Line line : snapshot.at(lines, 0L).range(measure.from(), measure.to())) {
              length += line.text().length();
            }
            return length;
          });
      rules.query(
          Hoard.class,
          (hoard, _) -> {
            var arrays = new ArrayList<long[]>();
            while (arrays.size() < hoard.size()) arrays.add(new long[1000]);
            return (long) arrays.size();
          });
    }
  }

  @TempDir static Path folder;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static LocalCluster cluster;
  private static Blackboard client;
  private static Space space;
  private static OptionalLong pid;
  private static String url;

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.create(folder, new LocalCluster.Options(1, 0, 220 << 20, 2), _ -> {});
    cluster.up();
    pid = cluster.pid(cluster.nodes().getFirst());
    client = Blackboard.connect(folder.toString());
    client.deploy("docs", Docs.class, Deployment.withPartitions(48));
    space = client.space("docs", new Docs());
    url = client.client().map().join().members().getFirst().profile().http() + "/v1/spaces/docs";
    rewrite(0);
  }

  @AfterAll
  static void stop() throws Exception {
    client.close();
    cluster.kill(cluster.nodes());
    cluster.close();
  }

  @AfterEach
  void theNodeStillServes() {
    assertThat(cluster.pid(cluster.nodes().getFirst())).isEqualTo(pid);
    assertThat(json(get(url + "/tuples/Doc?id=5")).path("tuples")).hasSize(1);
    HttpRequest write = post(url + "/tuples/Doc", "[{\"id\":5,\"text\":\"" + text(0) + "\"}]");
    JsonNode reply = json(write);
    assertThat(reply.path("saved").asInt(0)).as(reply.toString()).isOne();
  }

  private static String text(int round) {
    return "%04d".formatted(round).repeat(250);
  }

  private static void rewrite(int round) {
    String text = text(round);
    space.write(LongStream.range(0, ROWS).mapToObj(id -> new Doc(id, text)).toList());
  }

  private static HttpRequest get(String target) {
    return HttpRequest.newBuilder(URI.create(target)).build();
  }

  private static HttpRequest post(String target, String body) {
    return HttpRequest.newBuilder(URI.create(target))
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  private static JsonNode json(HttpRequest request) {
    byte[] body = HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join().body();
    return JsonMapper.shared().readTree(body);
  }

  private static List<Integer> statuses(int clients, HttpRequest request) {
    return Stream.generate(() -> HTTP.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
        .limit(clients)
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .map(HttpResponse::statusCode)
        .toList();
  }

  @Test
  void aCrowdOfReadersIsServedOrToldToRetryAndPagesStillHoldEveryRow() {
    assertThat(statuses(200, get(url + "/tuples/Doc"))).contains(200).isSubsetOf(200, 429);
    List<Integer> ids = new ArrayList<>();
    for (String next = url + "/tuples/Doc"; !next.isEmpty(); ) {
      JsonNode page = json(get(next));
      page.path("tuples").forEach(doc -> ids.add(doc.path("id").asInt()));
      next = page.path("next").asString("");
    }
    assertThat(ids.stream().sorted().toList()).isEqualTo(IntStream.range(0, ROWS).boxed().toList());
  }

  @Test
  void crowdsThatReadAThirdOfTheHeapLeaveTheNodeTakingWrites() {
    crowdsRead(50_000, i -> new Doc(i, text(0)), "Doc?page_size=4000");
  }

  @Test
  void soDoCrowdsThatReadOneLargeKey() {
    crowdsRead(50_000, i -> new Line(i / 5000, i, text(0)), "Line?log=1&page_size=4000");
  }

  @Test
  void soDoCrowdsThatWantOneOfManyLargeTuples() {
    crowdsRead(100, i -> new Doc(i, text(0).repeat(500)), "Doc?page_size=1");
  }

  @Test
  void largeTuplesThatHaveLeftManyPartitionsHoldNoMemory() {
    client.deploy("passage", Docs.class, Deployment.withPartitions(200));
    try {
      Space passage = client.space("passage", new Docs());
      for (long id = 0; id < 300; id++) {
        passage.write(new Doc(id, text(0).repeat(900)));
        passage.write(new Doc(id, ""));
      }
    } finally {
      client.drop("passage");
    }
  }

  /** Fills a space with 50 MB in so many tuples. */
  private void crowdsRead(int count, LongFunction<Record> tuple, String target) {
    client.deploy("wide", Docs.class, Deployment.withPartitions(48));
    try {
      Space wide = client.space("wide", new Docs());
      for (int from = 0; from < count; from += count / 50) {
        wide.write(LongStream.range(from, from + count / 50).mapToObj(tuple).toList());
      }
      HttpRequest read = get(url.replace("/docs", "/wide") + "/tuples/" + target);
      for (int round = 0; round < 2; round++) {
        assertThat(statuses(80, read)).contains(200).isSubsetOf(200, 429);
        theNodeStillServes();
      }
    } finally {
      client.drop("wide");
    }
  }

  @Test
  void queriesThatHoardTogetherAreStopped() {
    assertThat(statuses(16, post(url + "/queries/Hoard", "{\"size\":1000000000}")))
        .contains(400)
        .isSubsetOf(400, 429);
    assertThat(json(post(url + "/queries/Hoard", "{\"size\":1000}")).path("answer").asInt())
        .isEqualTo(1000);
  }

  @Test
  void aQueryReadsOneRowOrAllOfAKeyThatFillsAThirdOfTheHeap() {
    int count = 70_000;
    String text = "x".repeat(1000);
    client.deploy("log", Docs.class, Deployment.withPartitions(1));
    try {
      Space log = client.space("log", new Docs());
      for (int from = 0; from < count; from += 1000) {
        log.write(LongStream.range(from, from + 1000).mapToObj(i -> new Line(0, i, text)).toList());
      }
      String target = url.replace("/docs", "/log") + "/queries/Measure";
      for (int from : List.of(count - 1, 0)) {
        HttpRequest request = post(target, "{\"from\":%d,\"to\":%d}".formatted(from, count));
        assertThat(json(request).path("answer").asLong(-1)).isEqualTo(1000L * (count - from));
      }
    } finally {
      client.drop("log");
    }
  }

  @Test
  void firstPagesThatAreNeverFollowedExpireAndWritesGoOn() {
    String first = json(get(url + "/tuples/Doc?page_size=1")).path("next").asString();
    for (int round = 1; round <= 80; round++) {
      rewrite(round);
      assertThat(json(get(url + "/tuples/Doc?page_size=1")).has("next")).isTrue();
    }
    assertThat(
            json(get(first.replace("page_size=1", "page_size=" + ROWS))).path("error").asString())
        .isEqualTo("expired");
  }

  @Test
  void aForgottenWatchOfManyPartitionsEndsAndWritesGoOn() {
    String cursor = json(post(url + "/tuples/Doc/watch", "")).path("cursor").asString();
    var rounds = new HashMap<Integer, Integer>();
    rewrite(1);
    while (rounds.size() < ROWS) {
      JsonNode events = pollWithoutGaps(cursor, rounds);
      assertThat(events.has("error")).as(events.toString()).isFalse();
      cursor = events.path("cursor").asString();
    }
    for (int round = 2; round <= 41; round++) rewrite(round);
    // A poll returns with the first partition that has events, before it hears from one that ended.
    JsonNode reply = pollWithoutGaps(cursor, rounds);
    while (!reply.path("tuples").isEmpty()) {
      reply = pollWithoutGaps(reply.path("cursor").asString(), rounds);
    }
    assertThat(reply.path("error").asString()).isEqualTo("expired");
  }

  /** {@code rounds} counts each row's events so far. */
  private static JsonNode pollWithoutGaps(String cursor, Map<Integer, Integer> rounds) {
    JsonNode reply = json(get(url + "/watches/" + cursor));
    for (JsonNode doc : reply.path("tuples")) {
      int round = rounds.merge(doc.path("id").asInt(), 1, Integer::sum);
      assertThat(doc.path("text").asString()).isEqualTo(text(round));
    }
    return reply;
  }
}
