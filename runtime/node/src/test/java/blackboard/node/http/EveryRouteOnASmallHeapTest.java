package blackboard.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.net.Address;
import blackboard.node.cluster.LocalCluster;
import blackboard.wire.memory.Account;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Crosses every route with inputs that are dense (far larger as records than stored), large or
 * numerous. A crowd of such requests must not end the node, and one alone must succeed.
 */
@Timeout(300)
class EveryRouteOnASmallHeapTest {
  private static final String SPACE = "/v1/spaces/{space}";
  private static final String TUPLES = SPACE + "/tuples/{type}";
  private static final int DENSE = 600;
  private static final int LARGE = 80;
  private static final int LARGE_BYTES = 250_000;
  private static final int FEW = 6;
  private static final int MANY = 200;

  enum State {
    FREE
  }

  record Dense(long id, long at, Map<String, Set<State>> seats) {}

  record Large(long id, long at, String text) {}

  record Row(long hall, long id, Map<String, Set<State>> seats) {}

  record Stuck(long id, Map<String, Set<State>> seats) {}

  /** A rule consumes these, so writes leave the space as it was. */
  record Note(long id, List<Set<Integer>> sets) {}

  record Ticket(long id, long number, String text) {}

  record CountSeats(List<Set<Integer>> unused) {}

  static final class Hall implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var _ = rules.bag(Dense.class, ids, Dense::id).index().sortedBy(Dense::at);
      var _ = rules.bag(Large.class, ids, Large::id).index().sortedBy(Large::at);
      var _ = rules.bag(Ticket.class, ids, Ticket::id);
      var rows = rules.table(Row.class, ids, Row::hall, Row::id);
      rules.rule("consume", rules.bag(Note.class, ids, Note::id)).fire((_, _) -> {});
      rules
          .rule("fail", rules.bag(Stuck.class, ids, Stuck::id))
          .fire((_, _) -> {
            throw new IllegalStateException("it stays parked");
          });
      rules.query(
          CountSeats.class,
          (_, snapshot) -> {
            long seats = 0;
            for (Row row : snapshot.at(rows, 0L)) seats += row.seats().size();
            return seats;
          });
    }
  }

  /** Some clients' requests to a route. The targets are made once the node runs. */
  record Load(
      String route,
      String kind,
      int clients,
      Supplier<IntFunction<String>> targets,
      IntFunction<String> body) {
    Load sending(String text) {
      return sending(_ -> text);
    }

    Load sending(IntFunction<String> text) {
      return new Load(route, kind, clients, targets, text);
    }

    @Override
    public String toString() {
      return route + " " + kind;
    }
  }

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static Blackboard client;
  private static Space space;
  private static int node;
  private static OptionalLong pid;
  private static String origin;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @BeforeAll
  static void start() {
    cluster = LocalCluster.create(folder, new LocalCluster.Options(1, 0, 220 << 20, 4), _ -> {});
    cluster.up();
    node = cluster.nodes().getFirst();
    pid = cluster.pid(node);
    client = Blackboard.connect(folder.toString());
    client.deploy("hall", Hall.class, Deployment.withPartitions(64));
    space = client.space("hall", new Hall());
    origin = client.client().map().join().members().getFirst().profile().http();
    for (long id = 0; id < LARGE; id++) space.write(new Large(id, -id, "x".repeat(LARGE_BYTES)));
    Map<String, Set<State>> seats = seats();
    space.write(LongStream.range(0, DENSE).mapToObj(id -> new Dense(id, -id, seats)).toList());
    space.write(LongStream.range(0, DENSE).mapToObj(id -> new Stuck(id, seats)).toList());
    writeRows();
    assertThat(space.await(Duration.ofMinutes(2)).finished()).isTrue();
  }

  private static Map<String, Set<State>> seats() {
    return IntStream.range(0, 1000)
        .boxed()
        .collect(Collectors.toMap(String::valueOf, _ -> Set.of(State.FREE)));
  }

  private static void writeRows() {
    Map<String, Set<State>> seats = seats();
    space.write(LongStream.range(0, DENSE).mapToObj(id -> new Row(0, id, seats)).toList());
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.kill(cluster.nodes());
    cluster.close();
  }

  @AfterEach
  void theNodeLives() throws IOException {
    http.shutdownNow();
    assertThat(Files.readString(cluster.log(node))).doesNotContain("OutOfMemory", "out of memory");
    assertThat(cluster.pid(node)).isEqualTo(pid);
  }

  /** The parts fill the route's pattern, and {@code #} in the query is each client's number. */
  private static Load load(String route, int clients, String part, String query) {
    String path = path(route, part);
    return new Load(
        route,
        part + query.substring(0, Math.min(40, query.length())),
        clients,
        () -> i -> path + query.replace("#", String.valueOf(i)),
        _ -> "");
  }

  private static Load load(String route) {
    return load(route, MANY, "", "");
  }

  private static Load ofEach(String route, int clients, IntFunction<String> part) {
    return new Load(route, "", clients, () -> i -> path(route, part.apply(i)), _ -> "");
  }

  private static String path(String route, String part) {
    return route
        .substring(route.indexOf(' ') + 1)
        .replace("{space}", "hall")
        .replaceAll("\\{\\w+}", part);
  }

  private static String sets(int count) {
    return Collections.nCopies(count, "[1]").toString();
  }

  /** As records these take 20 MB. */
  private static String notes() {
    return IntStream.range(0, 100)
        .mapToObj(id -> "{\"id\":%d,\"sets\":%s}".formatted(id, sets(1000)))
        .toList()
        .toString();
  }

  private static String lease(int id) {
    space.write(new Ticket(-1 - id, -1, ""));
    return space
        .lease(Match.of(Ticket.class).at(-1L - id), Duration.ofMinutes(10), Duration.ofMinutes(1))
        .orElseThrow()
        .lease();
  }

  private static Load pollOfDenseEvents() {
    String route = "GET " + SPACE + "/watches/{cursor}";
    return new Load(
        route,
        "Row",
        FEW,
        () -> {
          String cursor = space.watch(Match.of(Row.class));
          writeRows();
          return _ -> path(route, cursor);
        },
        _ -> "");
  }

  private static Load ofOtherSpaces(String route, int clients, String query, int revisions) {
    return new Load(
        route,
        "",
        clients,
        () ->
            i -> {
              String name = "other" + i;
              for (Class<? extends Program> program :
                  List.of(First.class, Second.class).subList(0, revisions)) {
                client.deploy(name, program, Deployment.withPartitions(1));
              }
              return path(route.replace("{space}", revisions == 0 ? "fresh" + i : name), "")
                  + query;
            },
        _ -> "");
  }

  static final class First implements Program {
    record Item(long id) {}

    @Override
    public void define(Rules rules) {
      var _ = rules.bag(Item.class, rules.hashed(Long.class), Item::id);
    }
  }

  static final class Second implements Program {
    @Override
    public void define(Rules rules) {
      new First().define(rules);
    }
  }

  static List<Load> loads() {
    List<Load> loads = new ArrayList<>();
    String longMatch = "?text=#" + "x".repeat(120_000);
    for (String route :
        List.of("GET " + TUPLES, "POST " + TUPLES + "/take", "POST " + TUPLES + "/lease")) {
      loads.add(load(route, MANY, "Ticket", "?wait_ms=500&text=#" + "x".repeat(1500)));
      loads.add(load(route, MANY, "Ticket", longMatch + "&wait_ms=500"));
    }
    for (String type : List.of("Dense", "Large")) {
      int clients = type.equals("Dense") ? FEW : 4 * FEW;
      loads.add(load("GET " + TUPLES, clients, type, ""));
      loads.add(load("GET " + TUPLES, clients, type, "?order_by=at&wait_ms=1000"));
      loads.add(load("GET " + TUPLES + "/explain", clients, type, "?max_tuples=1000"));
      loads.add(
          load(
              "POST " + TUPLES + "/lease",
              clients,
              type,
              "?order_by=at&lease_ms=1&max_tuples=1000"));
    }
    String outputs = "{\"Note\":" + notes() + "}";
    String source =
        "import blackboard.api.*; public class P implements Program { record T(long id) {} public void define(Rules r) { r.bag(T.class, r.hashed(Long.class), T::id); } }";
    Collections.addAll(
        loads,
        load("POST " + TUPLES, 2 * FEW, "Note", "").sending(notes()),
        load("DELETE " + TUPLES, MANY, "Row", "?hall=1&at_row=#"),
        load("GET " + TUPLES + "/count", MANY, "Ticket", longMatch),
        load("GET " + TUPLES + "/explain", MANY, "Ticket", longMatch),
        load("POST " + TUPLES + "/watch", 4 * FEW, "Ticket", "?text=#" + "x".repeat(1000)),
        pollOfDenseEvents(),
        ofEach(
            "DELETE " + SPACE + "/watches/{cursor}", FEW, _ -> space.watch(Match.of(Ticket.class))),
        ofEach(
                "POST " + SPACE + "/leases/{lease}/complete",
                2 * FEW,
                EveryRouteOnASmallHeapTest::lease)
            .sending(outputs),
        ofEach("POST " + SPACE + "/leases/{lease}/renew", FEW, EveryRouteOnASmallHeapTest::lease),
        ofEach("POST " + SPACE + "/leases/{lease}/release", FEW, EveryRouteOnASmallHeapTest::lease),
        load("POST " + SPACE + "/leases/complete", 2 * FEW, "", "")
            .sending(i -> "{\"lease\":\"%s\",\"outputs\":%s}".formatted(lease(i), outputs)),
        load("POST " + SPACE + "/leases/renew", FEW, "", "").sending(i -> '"' + lease(i) + '"'),
        load("POST " + SPACE + "/leases/release", FEW, "", "").sending(i -> '"' + lease(i) + '"'),
        load("POST " + SPACE + "/await", MANY, "", "?wait_ms=100"),
        load("POST " + SPACE + "/queries/{query}", FEW, "CountSeats", "")
            .sending("{\"unused\":" + sets(20_000) + "}"),
        load("GET " + SPACE + "/parked", FEW, "", "?max_tasks=1000"),
        load("GET " + SPACE + "/in-doubt", FEW, "", "?max_tuples=1000"),
        load("POST " + SPACE + "/parked/{task}/retry", 2, "all", ""),
        load("POST " + SPACE + "/in-doubt/{tuple}/return", 2, "all", ""),
        load("POST " + SPACE + "/parked/{task}/discard", FEW, "all", ""),
        load("POST " + SPACE + "/in-doubt/{tuple}/discard", FEW, "all", ""),
        load("POST " + SPACE + "/rules/{rule}/pause", 1, "fail", ""),
        load("POST " + SPACE + "/rules/{rule}/resume", 1, "fail", ""),
        ofOtherSpaces("PUT " + SPACE, 8, "?partitions=1&source=P.java", 0).sending(source),
        ofOtherSpaces("POST " + SPACE + "/rollback", 2, "", 2),
        ofOtherSpaces("DELETE " + SPACE, 2, "", 1));
    for (String path :
        List.of(
            SPACE,
            SPACE + "/stats",
            "/v1/spaces",
            "/v1/cluster",
            "/v1/cluster/map",
            "/health",
            "/ready",
            "/metrics",
            "/",
            "/dashboard.css",
            "/dashboard.js",
            "/graph.js",
            "/parked.js",
            "/tuples.js",
            "/page.js")) {
      loads.add(load("GET " + path));
    }
    return loads;
  }

  @Test
  void everyRouteHasALoad() throws IOException {
    try (var service =
        NodeHttp.start(
            new Address("127.0.0.1", 0),
            cluster.address(node),
            Optional.empty(),
            new Account(0),
            _ -> {})) {
      assertThat(loads().stream().map(Load::route)).hasSameElementsAs(service.routeNames());
    }
  }

  private static HttpRequest.Builder request(String method, String target, String body) {
    return HttpRequest.newBuilder(URI.create(origin).resolve(target))
        .method(
            method,
            body.isEmpty()
                ? HttpRequest.BodyPublishers.noBody()
                : HttpRequest.BodyPublishers.ofString(body));
  }

  /** The status, and the body of an error. */
  private CompletableFuture<String> outcome(HttpRequest request) {
    return http.sendAsync(
            request,
            head ->
                head.statusCode() == 200
                    ? HttpResponse.BodySubscribers.replacing("")
                    : HttpResponse.BodyHandlers.ofString().apply(head))
        .thenApply(reply -> reply.statusCode() + reply.body());
  }

  @ParameterizedTest
  @MethodSource("loads")
  void aCrowdEndsNoNodeAndOneAloneSucceeds(Load load) {
    String method = load.route.substring(0, load.route.indexOf(' '));
    IntFunction<String> target = load.targets.get();
    List<HttpRequest> requests =
        IntStream.rangeClosed(0, load.clients)
            .mapToObj(i -> request(method, target.apply(i), load.body.apply(i)).build())
            .toList();
    assertThat(outcome(requests.getFirst()).join()).isEqualTo("200");
    List<CompletableFuture<String>> crowd = requests.stream().skip(1).map(this::outcome).toList();
    assertThat(crowd.stream().map(CompletableFuture::join))
        .allMatch(it -> it.matches("200|(429|503).*"));
  }

  private JsonNode json(HttpRequest.Builder request) {
    var reply = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    assertThat(reply.statusCode()).as(reply::body).isEqualTo(200);
    return JsonMapper.shared().readTree(reply.body());
  }

  @ParameterizedTest
  @CsvSource({"Dense, " + DENSE, "Large, " + LARGE})
  void shortenedPagesHaveEveryTupleInOrder(String type, long count) {
    List<Long> seen = new ArrayList<>();
    for (String next = "/v1/spaces/hall/tuples/" + type + "?order_by=at"; !next.isEmpty(); ) {
      JsonNode page = json(request("GET", next, ""));
      page.path("tuples").forEach(tuple -> seen.add(tuple.path("at").asLong()));
      next = page.path("next").asString("");
    }
    assertThat(seen).isEqualTo(LongStream.rangeClosed(1 - count, 0).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"7, false", "8, true"})
  void takesOfDenseTuplesBringEachOnceAndInOrder(long hall, boolean keyed) {
    Map<String, Set<State>> seats = seats();
    List<Long> ids = LongStream.range(0, 300).boxed().toList();
    space.write(ids.stream().map(id -> new Row(hall, id, seats)).toList());
    List<Long> seen = new ArrayList<>();
    for (int before = -1; before < seen.size(); ) {
      before = seen.size();
      var take =
          request("POST", "/v1/spaces/hall/tuples/Row/take?max_tuples=1000&hall=" + hall, "");
      json(keyed ? take.header("Idempotency-Key", "take " + before) : take)
          .path("tuples")
          .forEach(tuple -> seen.add(tuple.path("id").asLong()));
    }
    assertThat(seen).isEqualTo(ids);
  }
}
