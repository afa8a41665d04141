package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.node.Embedded;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.Graph;
import meridian.index.Graphs;
import meridian.index.MeridianSpace;
import meridian.index.NodeRooms;
import meridian.index.load.Loader;
import meridian.index.traffic.IndexGrowth;
import meridian.rules.GrowthClaim;
import meridian.rules.IdPage;
import meridian.rules.Meridian;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Roster;
import meridian.rules.Steer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** New edges and origins are taken if their run can finish, and only then. */
@Timeout(240)
class RoomTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final int SIDE = 100;
  private static final int VERTICES = SIDE * SIDE;

  record Filler(long id, byte[] bytes) {}

  record Fillers() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Filler.class, rules.hashed(Long.class), Filler::id);
    }
  }

  @AutoClose private final Embedded node = Embedded.start();
  private final List<Service> services = new ArrayList<>();
  private Service service;

  private void serve(Graph graph, int partitions) throws Exception {
    new Loader(node.client(), "map", Deployment.withPartitions(partitions), _ -> {})
        .load(graph, List.of(), false);
    startService();
  }

  /** Requests go to the service that was started last. */
  private void startService() throws Exception {
    service = new Service(node.client(), "map", Service.Options.privately(false), _ -> {});
    services.add(service);
  }

  private SpaceInfo map() {
    return node.client().find("map").orElseThrow();
  }

  @AfterEach
  void stopServing() {
    services.forEach(Service::close);
  }

  @Test
  void incidentsAndTheirReleaseAreRefusedWhileTheyCanStillBeEnded() throws Exception {
    serve(Graphs.grid(SIDE), 4);
    fillAnotherSpace();
    IntFunction<HttpRequest.Builder> incident =
        i -> HttpRequest.newBuilder(service.url().resolve("/v1/incidents/flood" + i));
    int count = 0;
    HttpResponse<String> reply;
    do {
      int step = ++count;
      Object edges =
          IntStream.range(0, 10 * VERTICES)
              .mapToObj(i -> List.of(1 + i / 10, 1 + (i / 10 + i % 10 + 10 * step) % VERTICES))
              .toList();
      reply =
          send(
              incident
                  .apply(count)
                  .PUT(HttpRequest.BodyPublishers.ofString("{\"edges\":" + edges + "}")));
    } while (reply.statusCode() == 200);

    assertThat(reply.body()).contains("no room for this incident");
    var loader = new Loader(node.client(), "map", Deployment.withPartitions(4), _ -> {});
    assertThatThrownBy(() -> loader.load(Graphs.grid(SIDE), List.of(), true))
        .hasMessageContaining("does not fit");
    for (int i = 1; i < count; i++) {
      accepted(send(incident.apply(i).DELETE()));
    }
    accepted(post("traffic", "1,2,1"));
    assertThat(time("from=1&to=2")).isOne();
  }

  /** Each attempt has its own deadline, so only the request's text shows that it is a repeat. */
  @Test
  void aRequestWithATtlIsKnownByItsKeyWithRoomAndWithout() throws Exception {
    serve(Graphs.grid(SIDE), 4);
    // Only a space with a past revision is asked for the reply to a request that has no room.
    node.client().pauseRule("map", "repair cell", true);
    node.client().pauseRule("map", "repair cell", false);
    startService();
    fillAnotherSpace();
    List<String> receipts = new ArrayList<>();
    HttpResponse<String> reply = floodOnce(0);
    while (reply.statusCode() == 200) {
      receipts.add(reply.body());
      reply = floodOnce(receipts.size());
    }
    assertThat(reply.body()).contains("no room for this incident");

    assertThat(accepted(floodOnce(0))).isEqualTo(receipts.getFirst());
    for (int i = 0; i < receipts.size(); i++) {
      accepted(send(flood(i).DELETE()));
    }
    node.client().drop("other");
    assertThat(time("from=1&to=2")).isPositive();
    accepted(floodOnce(receipts.size()));
  }

  private HttpRequest.Builder flood(int number) {
    return HttpRequest.newBuilder(service.url().resolve("/v1/incidents/flood" + number));
  }

  private HttpResponse<String> floodOnce(int number) {
    Object edges =
        IntStream.range(0, 10 * VERTICES)
            .mapToObj(i -> List.of(1 + i / 10, 1 + (1 + i / 10 + i % 10 + 10 * number) % VERTICES))
            .toList();
    return send(
        flood(number)
            .header("Idempotency-Key", "key" + number)
            .PUT(HttpRequest.BodyPublishers.ofString("{\"ttl\":3600,\"edges\":" + edges + "}")));
  }

  @Test
  void closuresAreRefusedWhileAnIncidentCanStillBeEnded() throws Exception {
    serve(Graphs.grid(SIDE), 4);
    var incident = HttpRequest.newBuilder(service.url().resolve("/v1/incidents/crash"));
    accepted(send(incident.PUT(HttpRequest.BodyPublishers.ofString("{\"edges\":[[1,2]]}"))));
    fillAnotherSpace();
    Space space = node.client().space("map", new Meridian());
    var rooms = new NodeRooms(node.client().client(), map());
    long[] ids = new Random(1).longs(20_000).toArray();
    long page = 1000;
    while (rooms.refresh().join() && rooms.leastBytes().orElseThrow() > 900_000) {
      // A page takes under 200 KB, and the room is exact only once its run has ended.
      for (long left = rooms.leastBytes().orElseThrow(); left > 900_000; left -= 300_000) {
        space.write(new IdPage(page++, ids, new long[0]));
      }
      space.freshVersion();
    }
    startService();

    IntFunction<String> bothWays = i -> "%d,%d,closed\n%2$d,%1$d,closed".formatted(i + 1, i + 2);
    HttpResponse<String> refused = post("traffic", rows(VERTICES - 1, bothWays));
    assertThat(refused.statusCode()).isEqualTo(429);
    assertThat(refused.body()).contains("no room for these closures");
    accepted(post("traffic", rows(10, bothWays)));
    accepted(send(incident.DELETE()));
    accepted(post("traffic", "1,2,1"));
    assertThat(time("from=1&to=2")).isOne();
  }

  /** Leaves the map some 30 MB. */
  private void fillAnotherSpace() {
    Space other = node.deploy("other", new Fillers(), Deployment.withPartitions(2));
    assertThatThrownBy(
            () -> {
              for (long id = 0; id < 10_000; id++) {
                other.write(new Filler(id, new byte[200_000]));
              }
            })
        .isInstanceOfSatisfying(
            BlackboardException.Refused.class,
            refusal -> assertThat(refusal.reason()).isEqualTo(BlackboardException.Reason.FULL));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) {
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  private HttpRequest.Builder posting(String what, String body) {
    return posting(service, what, body);
  }

  private static HttpRequest.Builder posting(Service to, String what, String body) {
    return HttpRequest.newBuilder(to.url().resolve("/v1/" + what))
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private HttpResponse<String> post(String what, String body) {
    return send(posting(what, body));
  }

  private HttpResponse<String> postOnce(String key, String rows) {
    return send(posting("traffic", rows).header("Idempotency-Key", key));
  }

  private static String accepted(HttpResponse<String> reply) {
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    return reply.body();
  }

  private long time(String query) {
    var route = HttpRequest.newBuilder(service.url().resolve("/v1/route?wait_ms=90000&" + query));
    return JsonMapper.shared().readTree(accepted(send(route))).path("time").asLong();
  }

  private static String rows(int count, IntFunction<String> row) {
    return IntStream.range(0, count).mapToObj(row).collect(Collectors.joining("\n"));
  }

  /** The first is from vertex 1 to the last. */
  private static String farEdges(int count, int vertices, String weight) {
    return farEdges(count, vertices, weight, new Random(1));
  }

  private static String farEdges(int count, int vertices, String weight, Random random) {
    return rows(
        count,
        i ->
            "%d,%d,%s"
                .formatted(
                    i == 0 ? 1 : 1 + random.nextInt(vertices),
                    i == 0 ? vertices : 1 + random.nextInt(vertices),
                    weight));
  }

  @Test
  void edgesThatANodeHasNoRoomForAreRefusedAndFewerAreNot() throws Exception {
    serve(Graphs.grid(SIDE), 4);
    long loaded = time("from=1&to=" + VERTICES);
    fillAnotherSpace();
    HttpResponse<String> refused = post("traffic", farEdges(2400, VERTICES, "1"));
    assertThat(refused.statusCode()).isEqualTo(413);
    assertThat(refused.body()).contains("node 1", "has room for");
    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(loaded);

    accepted(post("traffic", farEdges(300, VERTICES, "1")));
    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(1);
    accepted(post("traffic", farEdges(2400, VERTICES, "closed")));
    accepted(post("traffic", farEdges(2400, VERTICES, "reset")));
    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(loaded);
  }

  @Test
  void manyEdgesWaitForAnotherServicesTurnAndAreJudgedByWhatItLeft() throws Exception {
    serve(Graphs.grid(SIDE), 4);
    Space space = node.client().space("map", new Meridian());
    var claims = Match.of(GrowthClaim.class);
    // The request's claim goes before this one, so it stays in the table while it waits.
    GrowthTurns.Turn theirs = new GrowthTurns(() -> 0).take(space, Long.MAX_VALUE);
    accepted(post("traffic", "1,3,1"));

    var many =
        HTTP.sendAsync(
            posting("traffic", farEdges(2400, VERTICES, "1")).build(),
            HttpResponse.BodyHandlers.ofString());
    while (space.count(claims) < 2) {
      assertThat(many).isNotDone();
    }
    fillAnotherSpace();
    theirs.end();
    // On a slow machine its patience may end first.
    assertThat(many.join().statusCode()).isIn(413, 429);

    accepted(post("traffic", farEdges(300, VERTICES, "1")));
    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(1);
    // With a clock that stands still, this returns only once the service has removed its claims.
    new GrowthTurns(() -> 0).take(space, 0).end();
  }

  @Test
  void aRunTakesOneFloodOfThreeServicesAndEnds() throws Exception {
    serve(Graphs.grid(SIDE), 4);
    startService();
    startService();
    fillAnotherSpace();
    // The open run hides each service's edges from the others.
    node.client().pauseRule("map", "repair cell", true);
    int count = 3000;
    HttpResponse<String> first;
    do {
      count = count * 4 / 5;
      first = post("traffic", farEdges(count, VERTICES, "1"));
    } while (first.statusCode() == 413);
    accepted(first);

    var random = new Random(2);
    List<CompletableFuture<HttpResponse<String>>> replies = new ArrayList<>();
    for (Service other : services.subList(0, 2)) {
      var request = posting(other, "traffic", farEdges(count, VERTICES, "1", random));
      replies.add(HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()));
    }
    // A service that rightly waits for the run does not answer yet.
    CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, 4, TimeUnit.SECONDS)
        .join();
    assertThat(replies).noneMatch(reply -> reply.isDone() && reply.join().statusCode() == 200);
    node.client().pauseRule("map", "repair cell", false);

    assertThat(replies).map(reply -> reply.join().statusCode()).isSubsetOf(200, 413, 429, 503);
    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(1);
  }

  @Test
  void servicesThatClaimTogetherEachGetATurnAlone() throws Exception {
    serve(Graphs.grid(3), 1);
    Space space = node.client().space("map", new Meridian());
    var holders = new AtomicInteger();
    Runnable takeTurns =
        () -> {
          var turns = new GrowthTurns(() -> 0);
          for (int run = 0; run < 3; run++) {
            GrowthTurns.Turn turn = turns.take(space, run);
            assertThat(holders.incrementAndGet()).isOne();
            space.freshVersion();
            holders.decrementAndGet();
            turn.end();
          }
        };
    IntStream.range(0, 4)
        .mapToObj(_ -> CompletableFuture.runAsync(takeTurns, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void theTurnOfAFrozenServiceLapsesBeforeAnotherGetsOne() throws Exception {
    serve(Graphs.grid(3), 1);
    Space space = node.client().space("map", new Meridian());
    var nanos = new AtomicLong();
    GrowthTurns.Turn frozen = new GrowthTurns(nanos::get).take(space, 2);
    var others = new GrowthTurns(() -> nanos.addAndGet(Duration.ofSeconds(1).toNanos()));
    assertThatThrownBy(() -> others.take(space, 1)).hasMessageContaining("retry soon");
    assertThat(frozen.hasLapsed()).isFalse();

    nanos.addAndGet(GrowthTurns.LIFE.toNanos());
    others.take(space, 3).end();
    assertThat(frozen.hasLapsed()).isTrue();
  }

  @Test
  void aRequestThatTookManyRunsToWorkOutIsJudgedWithWhatCameSince() throws Exception {
    serve(Graphs.grid(3), 1);
    var nodes = new NodeRooms(node.client().client(), node.client().find("map").orElseThrow());
    var budget = new GrowthBudget(nodes);
    var small = new IndexGrowth(Map.of(), 100);
    for (int run = 1; run < 200; run++) {
      budget.add(small, run).shownIn(run + 1);
    }
    assertThat(budget.take(small, 1, true).join()).isInstanceOf(GrowthBudget.Taken.class);

    budget.add(new IndexGrowth(Map.of(), 1L << 50), 1).shownIn(2);
    assertThat(budget.take(small, 1, true).join()).isInstanceOf(GrowthBudget.Crowded.class);
  }

  @Test
  void theMapOfALoaderThatDiedIsDeletedThoughItsSpaceIsFarPastItsQuota() throws Exception {
    serve(Graphs.grid(SIDE), 4);
    long loaded = time("from=1&to=" + VERTICES);
    Space space = node.client().space("map", new Meridian());
    long served = space.count(Match.of(Places.class));
    long[] cells =
        IntStream.range(1000, 6000)
            .mapToLong(number -> Names.placed(Names.cell(number, 0), number % 1000))
            .toArray();
    space.write(new Steer(new Steer.Begin(1, 7, 6000)));
    space.write(Roster.of(1, 0, cells, LongStream.range(1L << 40, (1L << 40) + 100).toArray()));
    long[] ids = new Random(1).longs(50_000).toArray();
    assertThatThrownBy(
            () -> {
              for (long cell : cells) {
                space.write(new Steer(new Steer.Beat(1)));
                space.write(
                    new Places(cell, ids, new int[0], new int[0], new int[0], new float[0]));
              }
            })
        .isInstanceOf(BlackboardException.Refused.class);
    space.freshVersion();
    fillAnotherSpace();

    node.advance(Duration.ofSeconds(181));

    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(loaded);
    assertThat(space.count(Match.of(Places.class))).isEqualTo(served);
    accepted(post("traffic", "1,2,5"));
    // What the next release sends, once the silent loader can write no more.
    space.write(new Steer(new Steer.Abandon(1)));
    assertThat(space.count(Match.of(Roster.class))).isZero();
  }

  @Test
  void aClientThatUsesUpTheRoomIsNeverToldToRetry() throws Exception {
    serve(Graphs.grid(SIDE), 4);
    fillAnotherSpace();
    var random = new Random(2);
    int requests = 0;
    HttpResponse<String> reply;
    do {
      int first = 2000 * requests++;
      reply =
          post(
              "origins",
              rows(4000, i -> "s%d,%d,".formatted(first + i / 2, 1 + random.nextInt(VERTICES))));
    } while (reply.statusCode() == 200 && requests < 200);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(413);
    assertThat(requests).isGreaterThan(1);
    assertThat(time("origin=s0&to=1")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 64})
  void aRepeatNeedsNoRoomForItsEdges(int partitions) throws Exception {
    serve(Graphs.grid(SIDE), partitions);
    assertThat(MeridianSpace.blueprint(map()).isMadeWithDoors()).isEqualTo(partitions == 64);
    long loaded = time("from=1&to=" + VERTICES);
    String edges = farEdges(2400, VERTICES, "1");
    String first = accepted(postOnce("k", edges));
    accepted(post("traffic", farEdges(2400, VERTICES, "reset")));
    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(loaded);
    fillAnotherSpace();
    assertThat(accepted(postOnce("k", edges))).isEqualTo(first);
    assertThat(postOnce("l", edges).statusCode()).isEqualTo(413);
    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(loaded);

    node.client().drop("other");
    // The node gives the room back after the drop has returned; the test's timeout bounds this.
    HttpResponse<String> reply;
    do {
      reply = postOnce("l", edges);
    } while (reply.statusCode() == 413);
    accepted(reply);
    assertThat(time("from=1&to=" + VERTICES)).isEqualTo(1);
  }

  @Test
  void aFloodOfDraftsLeavesHalfTheRoomAndGivesItsOwnBack() throws Exception {
    serve(Graphs.grid(10), 4);
    var rooms = new NodeRooms(node.client().client(), map());
    var budget = new GrowthBudget(rooms);
    // Growth makes the budget ask the nodes, and wait for them.
    var taken = (GrowthBudget.Taken) budget.take(new IndexGrowth(Map.of(), 1), 1, true).join();
    taken.shownIn(2);
    assertThat(budget.beginDraft(1, 1)).isFalse();

    long fitting = rooms.leastBytes().orElseThrow() / 2 / GrowthBudget.DRAFT_EDGE_BYTES;
    int drafts = 0;
    while (drafts <= 2 * fitting && budget.beginDraft(1, 2)) {
      drafts++;
    }
    // The node's room moves a little, if it is asked again meanwhile.
    assertThat((long) drafts).isPositive().isCloseTo(fitting, withinPercentage(10));
    assertThat(budget.beginDraft(drafts / 2, 2)).isFalse();
    budget.endDraft(drafts);
    assertThat(budget.beginDraft(drafts / 2, 2)).isTrue();
  }

  @Test
  void edgesThatFitAreTakenHoweverMany() throws Exception {
    serve(Graphs.withoutSmallCuts(12_000), 4);
    accepted(post("traffic", farEdges(8000, 12_000, "1")));
    assertThat(time("from=1&to=12000")).isEqualTo(1);
  }

  @Test
  void setsInOneCellAreTakenUntilItWouldBeTooLargeForATask() throws Exception {
    serve(Graphs.grid(10), 4);
    int requests = 0;
    HttpResponse<String> reply;
    do {
      int first = 60_000 * requests++;
      reply = post("origins", rows(120_000, i -> "s%d,%d,".formatted(first + i / 2, 1 + i % 10)));
      assertThat(time("origin=s1&to=4")).isZero();
    } while (reply.statusCode() == 200 && requests < 10);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(413);
    assertThat(requests).isGreaterThan(1);
  }
}
