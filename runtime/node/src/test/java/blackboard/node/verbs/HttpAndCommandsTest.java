package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Main;
import blackboard.node.Ran;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpAndCommandsTest extends OnCluster {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String PART =
      "{'name':'a b&c','colour':'RED','shape':{'@type':'Circle','radius':1.5},'sizes':[9007199254740993],'tags':['x'],'limit':4}";

  private record Answer(int status, String body) {
    JsonNode json() {
      return JsonMapper.shared().readTree(body);
    }

    String ok() {
      assertThat(status).as(body).isEqualTo(200);
      return body.replace('"', '\'');
    }
  }

  private static Answer send(String method, String url, String body, String... headers)
      throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    if (headers.length > 0) request.headers(headers);
    HttpResponse<String> response =
        HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Answer(response.statusCode(), response.body());
  }

  private static Answer get(String url) throws Exception {
    return send("GET", url, "");
  }

  private static Answer post(String url, String body, String... headers) throws Exception {
    return send("POST", url, body, headers);
  }

  private static String url(int node, Space space) {
    return nodes.http(node).orElseThrow() + "/v1/spaces/" + space.spec().name();
  }

  @Test
  void aTupleThatGoesBackAfterItsTakeIsFinalIsCounted() throws Exception {
    Space space = deploy(new Workshop());
    var notes = Match.of(Workshop.Note.class);
    space.write(notes(0, 1));
    double before = lateReturns();
    var taken = space.async().takeFor(notes, 1, Optional.empty(), LONG).join();
    taken.stopProlonging();
    // A snapshot waits until the take is final.
    assertThat(space.readAll(notes)).isEmpty();
    taken.keep(0);

    assertThat(space.read(notes, LONG)).isPresent();
    assertThat(lateReturns()).isGreaterThan(before);
  }

  @Test
  void tuplesInDoubtAreListedReturnedAndDiscarded() throws Exception {
    Space space = deploy(new Workshop());
    var notes = Match.of(Workshop.Note.class);
    space.write(notes(0, 3));
    for (int left = 3; left > 0; ) {
      var taken = space.async().takeFor(notes, left, Optional.empty(), LONG).join();
      taken.leaveInDoubt();
      left -= taken.tuples().size();
    }
    // A snapshot waits until the takes are final.
    assertThat(space.readAll(notes)).isEmpty();
    String list = url(2, space) + "/in-doubt";
    assertThat(get(list).body())
        .contains("\"total\":3", "\"type\":\"Note\"", "\"age_ms\":", "\"obstacle\":null");
    assertThat(get(url(1, space) + "/stats").body()).contains("\"in_doubt\":3");

    String first = space.inDoubt(1).tuples().getFirst().id();
    assertThat(post(list + "/" + first + "/discard", "").body()).contains("\"discarded\":1");
    assertThat(post(list + "/" + first + "/return", "").body()).contains("\"returned\":0");
    assertThat(post(list + "/nonsense/return", "").status()).isEqualTo(400);
    assertThat(post(list + "/all/return", "").body()).contains("\"returned\":2,\"left\":0");
    assertThat(space.readAll(notes)).hasSize(2);
  }

  private static double lateReturns() throws IOException {
    double sum = 0;
    for (int node = 1; node <= 3; node++) {
      try (var in = URI.create(nodes.http(node).orElseThrow() + "/metrics").toURL().openStream()) {
        sum +=
            new String(in.readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.startsWith("blackboard_late_returns_total "))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
      }
    }
    return sum;
  }

  record Chore(long id) {}

  record Chores() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      rules
          .rule("do", rules.bag(Chore.class, rules.hashed(Long.class), Chore::id))
          .fire((_, _) -> {});
    }
  }

  @Test
  void aRunThatCannotEndShowsInTheSurveyAndTheMetrics() throws Exception {
    Space space = deploy(new Chores());
    String name = space.spec().name();
    post(url(1, space) + "/rules/do/pause", "").ok();
    space.write(new Chore(1));

    String survey;
    do {
      Thread.sleep(100);
      survey = get(nodes.http(1).orElseThrow() + "/v1/cluster").ok();
    } while (!survey.contains("space " + name + " has waited"));
    assertThat(survey)
        .contains("'stalled':true", "'healthy':false", "'replicated':true")
        .containsPattern("'run_wait_ms':\\d{4}");
    var metrics = new StringBuilder();
    for (int node : nodes.nodes()) {
      metrics.append(get(nodes.http(node).orElseThrow() + "/metrics").ok());
    }
    assertThat(metrics).contains("blackboard_run_wait_seconds{space='" + name + "'} ");
    send("DELETE", url(1, space), "").ok();
  }

  record Toil(long id, long rounds) {}

  record Toils() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var chores = rules.bag(Chore.class, ids, Chore::id);
      rules
          .rule("toil", rules.bag(Toil.class, ids, Toil::id))
          .fire((toil, out) -> {
            long sum = 1 / toil.rounds();
            for (long i = 0; i < toil.rounds(); i++) sum = (sum * 31 + i) % 1_000_003;
            out.emit(chores, new Chore(sum));
          });
    }
  }

  @Test
  void aPartitionThatIsTooBusyToAnswerStillCountsInTheMetrics() throws Exception {
    Space space = deploy(new Toils());
    while (!nodes.health().orElseThrow().isAtRest()) Thread.sleep(50);
    space.write(new Toil(1, 0));
    assertThat(space.await(LONG).parked()).isEqualTo(1);
    // This task runs until its time is up.
    var saved = space.async().write(new Toil(1, Long.MAX_VALUE));
    String series = "blackboard_failed_tasks{space='%s'} ".formatted(space.spec().name());
    double failed;
    do {
      failed = 0;
      for (int node : nodes.nodes()) failed += metric(node, series);
      assertThat(failed).isPositive();
    } while (failed < 2);
    saved.join();
    send("DELETE", url(1, space), "").ok();
  }

  private static double metric(int node, String series) throws Exception {
    return get(nodes.http(node).orElseThrow() + "/metrics")
        .ok()
        .lines()
        .filter(line -> line.startsWith(series))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .sum();
  }

  @Test
  void everyKindOfFieldGoesInAndComesOutTheSame() throws Exception {
    String parts = url(1, deploy(new Workshop())) + "/tuples/Part";
    post(parts, "[" + PART + "]").ok();
    assertThat(get(parts + "?name=a+b%26c&colour=RED&limit=4").ok())
        .isEqualTo("{'tuples':[" + PART + "]}");
    post(parts, "[" + PART.replace(",'limit':4", "") + "]").ok();
    assertThat(get(parts).ok()).contains("'limit':null");
    send("DELETE", parts + "?name=a+b%26c", "").ok();
    assertThat(get(parts + "/count").ok()).isEqualTo("{'count':0}");
  }

  @Test
  void timesDecimalsIdsSetsAndMapsGoInAndComeOutTheSame() throws Exception {
    Space billing = deploy(new Billing());
    String space = url(1, billing);
    String id = "123e4567-e89b-12d3-a456-426614174000";
    String bill =
        "{'id':'"
            + id
            + "','at':'2030-01-31T12:00:00.000000001Z','due':'2030-02-28',"
            + "'grace':'PT1H30M','sum':12345678901234567890.10,'tags':['a','b'],"
            + "'paid':{'2030-02-01':0.10,'2030-02-02':5},'rate':-0.0,'note':null}";
    String stored = "{'tuples':[" + bill + "]}";
    String bills = space + "/tuples/Bill";
    post(bills, bill.replace("'a','b'", "'b','a'").replace("0.10,'2030", "'0.10','2030")).ok();
    assertThat(get(bills + "?id=" + id + "&grace=PT90M&tags=%5B%22b%22,%22a%22%5D").ok())
        .isEqualTo(stored);
    assertThat(get(bills + "?sum=12345678901234567890.10").ok()).isEqualTo(stored);
    assertThat(
            billing.count(Match.of(Billing.Bill.class).where(Billing.Bill::tags, Set.of("b", "a"))))
        .isEqualTo(1);

    String name = "--space=" + billing.spec().name();
    run(0, "write", name, "Charge", "{'due':'2030-02-28','items':{'tea':0.10,'bun':0.20}}");
    run(0, "await", name);
    assertThat(run(0, "read", name, "Owed", "due=2030-02-28"))
        .isEqualTo("{'due':'2030-02-28','sum':0.30}");

    assertThat(get(bills + "?sum=1e99999999999").status()).isEqualTo(400);
    assertThat(get(bills + "?sum=1e999").status()).isEqualTo(400);
    assertThat(get(bills + "?sum=1+2").status()).isEqualTo(400);
    assertThat(post(space + "/tuples/Owed", "{'due':'2030-02-28','sum':1e99999999999}").status())
        .isEqualTo(400);
    for (List<String> mistake :
        List.of(
            List.of("'2030-01-31T12:00:00.000000001Z'", "1896091200000", "field at.*such as"),
            List.of("2030-02-28", "2030-02-30", "field due.*LocalDate"),
            List.of("2030-02-28", "2030-02-28T23:00:00Z", "field due.*LocalDate"),
            List.of("'PT1H30M'", "90", "field grace.*PT1H30M"),
            List.of(id, "7", "field id.*UUID"),
            List.of("12345678901234567890.10", "'ten'", "field sum.*BigDecimal"),
            List.of("12345678901234567890.10", "1e999999", "limited to 500"),
            List.of("'a','b'", "'a',null", "null"),
            List.of("2030-02-02", "+02030-02-01", "field paid"),
            List.of("12345678901234567890.10", "-1e99999999999", "1e99999999999"),
            List.of(":5}", ":null}", "null"),
            List.of("2030-02-01", "soon", "field paid.*LocalDate"))) {
      Answer answer = post(bills, bill.replace(mistake.get(0), mistake.get(1)));
      assertThat(answer.status()).as(mistake + answer.body()).isEqualTo(400);
      assertThat(answer.body()).containsPattern(mistake.get(2));
    }
  }

  @Test
  void aBodyWithOneMistakeIsRefusedWithItsPlaceAndWritesNothing() throws Exception {
    String space = url(1, deploy(new Workshop()));
    Map<String, String> mistakes =
        Map.of(
            "{'id':2}", "Note 2, field text.*missing",
            "{'id':2,'text':'b','txet':1}", "Note 2, field txet.*no such field",
            "{'id':'2','text':'b'}", "Note 2, field id.*long",
            "{'id':2.5,'text':'b'}", "Note 2, field id.*long",
            "{'id':2,'text':7}", "Note 2, field text.*String",
            "{'id':2,'text':null}", "Note 2, field text.*null",
            "{'id':2,'id':3,'text':'b'}", "Duplicate",
            "{'id':99999999999999999999,'text':'b'}", "out of range",
            "null", "array of Note objects",
            "{'id':2,", "line 1");
    for (var mistake : mistakes.entrySet()) {
      Answer answer =
          post(space + "/tuples/Note", "[{'id':1,'text':'a'}," + mistake.getKey() + "]");
      assertThat(answer.status()).as(mistake.getKey()).isEqualTo(400);
      assertThat(answer.json().get("message").asString()).containsPattern(mistake.getValue());
    }
    assertThat(post(space + "/tuples/Note", "[{'id':1,'text':'\\ud83d\\ude00 \\ud800'}]").body())
        .containsPattern("Note 1, field text.*half a surrogate pair");
    assertThat(get(space + "/tuples/Note").ok()).isEqualTo("{'tuples':[]}");
    assertThat(get(space + "/tuples/Note?id=one").status()).isEqualTo(400);
    assertThat(get(space + "/tuples/Note?di=1").body()).contains("no field di; it has id, text");
    assertThat(get(space + "/tuples/Nope").status()).isEqualTo(404);
    assertThat(get(space + "x/tuples/Note").status()).isEqualTo(404);
  }

  @Test
  void nextLeadsThroughOneState() throws Exception {
    Space space = deploy(new Workshop());
    space.write(notes(0, 1000));
    Set<Long> ids = new HashSet<>();
    for (String next = url(2, space) + "/tuples/Note?text=note+3&page_size=7"; next != null; ) {
      JsonNode page = get(next).json();
      page.get("tuples").forEach(note -> assertThat(ids.add(note.get("id").asLong())).isTrue());
      space.write(new Workshop.Note(5000 + ids.size(), "note 3"));
      next = page.has("next") ? page.get("next").asString() : null;
    }
    assertThat(ids).hasSize(100).allMatch(id -> id < 1000);
  }

  @Test
  void anIdempotencyKeyWorksAcrossServers() throws Exception {
    Space space = deploy(new Workshop());
    String two = "[{'id':1,'text':'a'},{'id':2,'text':'b'}]";
    String saved = post(url(1, space) + "/tuples/Note", two, "Idempotency-Key", "w").ok();
    assertThat(post(url(2, space) + "/tuples/Note", two, "Idempotency-Key", "w").ok())
        .isEqualTo(saved);
    String taken = post(url(1, space) + "/tuples/Note/take", "", "Idempotency-Key", "t").ok();
    assertThat(post(url(3, space) + "/tuples/Note/take", "", "Idempotency-Key", "t").ok())
        .isEqualTo(taken)
        .contains("'id'");
    assertThat(post(url(3, space) + "/tuples/Note", "[]", "Idempotency-Key", "w").status())
        .isEqualTo(400);
    assertThat(space.count(Match.of("Note"))).isEqualTo(1);
  }

  @Test
  void aWaiterThatHangsUpTakesNothing() throws Exception {
    Space space = deploy(new Workshop());
    URI take = URI.create(url(1, space) + "/tuples/Note/take");
    try (var socket = new Socket(take.getHost(), take.getPort())) {
      socket
          .getOutputStream()
          .write(
              "POST %s?wait_ms=60000 HTTP/1.1\r\nHost: localhost\r\n\r\n"
                  .formatted(take.getPath())
                  .getBytes(UTF_8));
      assertThat(post(take + "?wait_ms=200", "").ok()).isEqualTo("{'tuples':[]}");
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 408");
    }
    space.write(notes(0, 5));
    for (int i = 0; i < 5; i++) assertThat(post(take.toString(), "").ok()).contains("'id'");
  }

  @Test
  void leasesWatchesQueriesAndFailedTasksAreServed() throws Exception {
    String space = url(1, deploy(new Workshop()));
    String cursor = post(space + "/tuples/Note/watch?id=2", "").json().get("cursor").asString();
    post(space + "/tuples/Note", "[{'id':1,'text':'job'}]").ok();
    String lease =
        post(space + "/tuples/Note/lease?lease_ms=60000", "").json().get("lease").asString();
    post(space + "/leases/" + lease + "/renew", "").ok();
    post(
            space + "/leases/" + lease + "/complete",
            "{'Hop':[{'at':0,'id':2,'left':3}],'Divide':[{'id':3,'by':0}]}")
        .ok();
    assertThat(post(space + "/leases/" + lease + "/release", "").json().get("error").asString())
        .isEqualTo("expired");
    assertThat(get(space + "/watches/" + cursor + "?wait_ms=60000").ok())
        .contains("{'id':2,'text':'arrived'}");
    assertThat(post(space + "/await?wait_ms=60000", "").ok())
        .isEqualTo("{'finished':true,'failed_tasks':1}");
    assertThat(post(space + "/queries/Total", "{'from':0,'to':9}").ok()).isEqualTo("{'answer':3}");
    assertThat(get(space + "/tuples/Divide/explain").ok()).contains("by zero");
    assertThat(get(space + "/parked").ok()).contains("'trigger':{'id':3,'by':0}");
    assertThat(post(space + "/parked/all/discard", "").ok()).isEqualTo("{'discarded':1}");
  }

  @Test
  void aRowKeepsAnAddedFieldThatItsWriterLeavesOut() throws Exception {
    String source =
        """
        import blackboard.api.*;
        public class Users implements Program {
          public record User(long id, long points) {}
          public void define(Rules rules) { rules.table(User.class, rules.hashed(Long.class), User::id); }
        }\
        """;
    String space = nodes.http(1).orElseThrow() + "/v1/spaces/users";
    String users = space + "/tuples/User";
    send("PUT", space + "?source=Users.java&partitions=2", source).ok();
    send("PUT", space + "?source=Users.java", source.replace("points", "points, String name")).ok();
    post(users, "[{'id':1,'points':1,'name':'Ann'},{'id':1,'points':2}]").ok();
    assertThat(get(users).ok()).isEqualTo("{'tuples':[{'id':1,'points':2,'name':'Ann'}]}");
    post(users, "[{'id':1,'points':3,'name':''}]").ok();
    assertThat(get(users).ok()).isEqualTo("{'tuples':[{'id':1,'points':3,'name':''}]}");
    send("DELETE", space, "").ok();
  }

  @Test
  void anUpgradeOverHttpAddsAFieldThatOldWritersMayLeaveOut() throws Exception {
    String source =
        """
        import blackboard.api.*;
        public class Log implements Program {
          public record Entry(long id) {}
          public void define(Rules rules) { rules.bag(Entry.class, rules.hashed(Long.class), Entry::id); }
        }\
        """;
    String space = nodes.http(1).orElseThrow() + "/v1/spaces/log";
    String elsewhere = nodes.http(2).orElseThrow() + "/v1/spaces/log/tuples/Entry";
    assertThat(send("PUT", space + "?source=Log.java", source.replace("long id", "lung id")).body())
        .contains("Log.java:3");
    send("PUT", space + "?source=Log.java&partitions=2", source).ok();
    post(elsewhere, "[{'id':1}]", "Idempotency-Key", "before").ok();
    send("PUT", space + "?source=Log.java", source.replace("long id", "long id, String text")).ok();
    post(elsewhere, "[{'id':1}]", "Idempotency-Key", "before").ok();
    post(elsewhere, "[{'id':1,'text':'new'}]").ok();
    assertThat(get(elsewhere).ok())
        .isEqualTo("{'tuples':[{'id':1,'text':''},{'id':1,'text':'new'}]}");
    send("DELETE", space, "").ok();
    assertThat(get(space).status()).isEqualTo(404);
  }

  /**
   * First, since other tests' load has leads handed over, and one could fall between two scrapes.
   */
  @Test
  @Order(1)
  void theNodesReportOnThemselves() throws Exception {
    Space space = deploy(new Workshop());
    space.write(notes(0, 100));
    nodes.awaitHealthy(LONG);
    while (!nodes.health().orElseThrow().isAtRest()) Thread.sleep(50);
    double counted = 0;
    for (int node : nodes.nodes()) {
      String http = nodes.http(node).orElseThrow();
      get(http + "/health").ok();
      get(http + "/ready").ok();
      String series = "blackboard_tuples{space='%s',type='Note'} ".formatted(space.spec().name());
      counted += metric(node, series);
    }
    assertThat(counted).isEqualTo(100);
    assertThat(get(url(1, space) + "/stats").json().at("/tuples/Note").asLong()).isEqualTo(100);
    assertThat(get(nodes.http(1).orElseThrow() + "/v1/cluster").json().get("nodes")).hasSize(3);
    assertThat(get(nodes.http(1).orElseThrow() + "/v1/cluster/map").json().findValues("state"))
        .extracting(state -> state.asString())
        .containsExactly("up", "up", "up");
    assertThat(get(nodes.http(1).orElseThrow() + "/").ok()).contains("dashboard.js");
  }

  @Test
  void theOnlyKeyOfAnIdlePartitionIsNotTheHottest() throws Exception {
    Space space = deploy(new Workshop());
    space.write(LongStream.range(0, 64).mapToObj(at -> new Workshop.Hop(at, at, 1)).toList());
    space.await(LONG);
    space.write(LongStream.range(0, 5000).mapToObj(id -> new Workshop.Hop(7, id, 1)).toList());
    space.await(LONG);
    assertThat(get(url(1, space) + "/stats").json().at("/hot_keys/0/key").asString())
        .isEqualTo("7");
  }

  @Test
  void anErrorThatQuotesTextCannotSteerTheTerminal() {
    String space = "--space=" + deploy(new Workshop()).spec().name();
    assertThat(run(1, "read", space, "\u001b[2JNote"))
        .contains("?[2JNote")
        .doesNotContain("\u001b");
  }

  @Test
  void aTakeThatCannotPrintFailsAndShowsWhatItTook() throws Exception {
    String space = "--space=" + deploy(new Workshop()).spec().name();
    run(0, "write", space, "Note", "{'id':1,'text':'only copy'}");
    Process take =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "take",
                "--cluster=" + nodes.path(),
                space,
                "Note")
            .start();
    take.getInputStream().close();
    assertThat(new String(take.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("only copy", "standard output is closed");
    assertThat(take.waitFor()).isEqualTo(1);
  }

  @Test
  void leasesAreSettledInBatches() throws Exception {
    Space space = deploy(new Workshop());
    String url = url(1, space);
    post(url + "/tuples/Note", "{'id':1,'text':'a'} {'id':1,'text':'b'} {'id':1,'text':'c'}").ok();
    JsonNode first = post(url + "/tuples/Note/lease?max_tuples=9", "").json();
    assertThat(first.get("deliveries")).hasToString("[1,1,1]");
    JsonNode leases = first.get("leases");
    assertThat(post(url + "/leases/renew?lease_ms=60000", leases.toString()).ok())
        .isEqualTo("{'expired':[]}");
    post(url + "/leases/release", "[%s,%s]".formatted(leases.get(1), leases.get(2))).ok();
    for (String bad :
        List.of("", "[7]", "[{'lease':'x'}]", "[{'lease':%s,'output':{}}]", "[{'lease':%s}] x")) {
      assertThat(post(url + "/leases/complete", bad.formatted(leases.get(0))).status())
          .as(bad)
          .isEqualTo(400);
    }
    String two =
        "[{'lease':%s,'outputs':{'Note':[{'id':2,'text':'done'}]}},{'lease':%s}]"
            .formatted(leases.get(0), leases.get(1));
    assertThat(post(url + "/leases/complete", two).json().get("expired"))
        .containsExactly(leases.get(1));

    String name = "--space=" + space.spec().name();
    String again = run(0, "take", name, "Note", "id=1", "--lease=60", "--limit=9");
    assertThat(again.lines()).hasSize(2).allMatch(line -> line.contains("'deliveries':2"));
    List<String> names =
        again.lines().map(line -> line.replaceAll(".*'lease':('[^']+').*", "$1")).toList();
    assertThat(runOn(String.join("\n", names), 0, "renew", name, "-", "60"))
        .isEqualTo("{'expired':[]}");
    String lines = "{'lease':%s}\n{'lease':%s}".formatted(names.get(0), leases.get(2));
    assertThat(runOn(lines, 3, "complete", name)).contains(leases.get(2).asString());
    assertThat(run(0, "read", name, "Note").lines())
        .containsExactlyInAnyOrder("{'id':1,'text':'c'}", "{'id':2,'text':'done'}");
  }

  @Test
  void leasesKeepTheOrderAtAKeyIfTheBagAsks() throws Exception {
    String source =
        """
        import blackboard.api.*;
        public class Orders implements Program {
          public record Status(long id, String text) {}
          public void define(Rules rules) {
            rules.bag(Status.class, rules.hashed(Long.class), Status::id).leasedInOrder();
          }
        }
        """;
    String space = nodes.http(1).orElseThrow() + "/v1/spaces/orders";
    String lease = space + "/tuples/Status/lease?lease_ms=600000";
    send("PUT", space + "?source=Orders.java&partitions=2", source).ok();
    post(space + "/tuples/Status", "{'id':1,'text':'WAITING'} {'id':1,'text':'PAID'}").ok();
    String first = post(lease, "").json().get("lease").asString();
    assertThat(post(lease, "").json().get("tuples")).isEmpty();
    post(space + "/leases/" + first + "/complete", "").ok();
    assertThat(post(lease, "").ok()).contains("PAID");
    send("DELETE", space, "").ok();
  }

  @Test
  void anIndexServesRangesQueriesAndTakes() throws Exception {
    String source =
        """
        import blackboard.api.*;
        import java.util.*;
        public class Shop implements Program {
          public enum Status { OPEN, PAID }
          public record Order(long id, Status status, int cents) {}
          public record Dearest(Status status, int below) {}
          public record Total(Status status) {}
          public record Unread(Status status) {}
          public void define(Rules rules) {
            var orders = rules.table(Order.class, rules.hashed(Long.class), Order::id);
            var byStatus = orders.index().on(Order::status);
            var byPrice = orders.index().on(Order::status).sortedBy(Order::cents);
            rules.query(Dearest.class, (q, now) ->
                now.find(byPrice, q.status()).below(q.below()).descending().iterator().next().id());
            rules.query(Unread.class, (q, now) -> now.find(byStatus, q.status()));
            rules.query(Total.class, (q, now) -> {
              long[] sums = new long[2];
              for (Order order : now.find(byStatus, q.status())) sums[0] += order.cents();
              for (Order order : now.find(byPrice, q.status()).from(4)) sums[1] += order.cents();
              return sums;
            });
          }
        }
        """;
    String space = nodes.http(1).orElseThrow() + "/v1/spaces/shop";
    String orders = space + "/tuples/Order";
    send("PUT", space + "?source=Shop.java&partitions=3", source).ok();
    IntFunction<String> order =
        id ->
            "{'id':%d,'status':'%s','cents':%d}"
                .formatted(id, id % 2 == 0 ? "OPEN" : "PAID", 1000 - id);
    post(orders, IntStream.range(0, 1000).mapToObj(order).toList().toString()).ok();
    Answer unread = post(space + "/queries/Unread", "{'status':'OPEN'}");
    assertThat(unread.json().toString()).contains("bad_request", "only within its query");

    Answer first =
        get(orders + "?status=OPEN&order_by=-cents&from_value=4&below_value=8&page_size=1");
    assertThat(first.ok()).contains(order.apply(994));
    assertThat(get(first.json().get("next").asString()).ok())
        .isEqualTo("{'tuples':[" + order.apply(996) + "]}");
    assertThat(get(orders + "?order_by=cents").body()).contains("sortedBy(Order::cents)");
    assertThat(get(orders + "?from_value=3").status()).isEqualTo(400);
    assertThat(run(0, "query", "--space=shop", "Dearest", "{'status':'PAID','below':9}"))
        .isEqualTo("993");
    assertThat(run(0, "query", "--space=shop", "Total", "{'status':'OPEN'}"))
        .isEqualTo("[250500,250498]");
    assertThat(
            run(
                0,
                "count",
                "--space=shop",
                "Order",
                "status=PAID",
                "--order-by=cents",
                "--from=990"))
        .isEqualTo("5");
    assertThat(
            run(
                0,
                "take",
                "--space=shop",
                "Order",
                "status=PAID",
                "--order-by",
                "-cents",
                "--below=9"))
        .isEqualTo(order.apply(993));
    send("DELETE", space, "").ok();
  }

  @Test
  void aReadThatWaitsGivesEveryMatchOrNone() throws Exception {
    Space space = deploy(new Workshop());
    String name = "--space=" + space.spec().name();
    assertThat(run(3, "read", name, "Note", "--wait=0.05")).isEmpty();
    assertThat(get(url(1, space) + "/tuples/Note?wait_ms=50").ok()).isEqualTo("{'tuples':[]}");
    var waiting = CompletableFuture.supplyAsync(() -> run(0, "read", name, "Note", "--wait=60"));
    run(0, "write", name, "Note", "{'id':1,'text':'a'} {'id':1,'text':'b'}");
    assertThat(waiting.get()).hasLineCount(2);
    assertThat(get(url(1, space) + "/tuples/Note?wait_ms=60000&page_size=1").ok())
        .contains("'text':'a'", "'next':");
  }

  @Test
  void theCommandsPrintJsonLinesAndSayWhenTheyFoundNothing() {
    String space = "--space=" + deploy(new Workshop()).spec().name();
    assertThat(run(0, "write", space, "Note", "{'id':1,'text':'a'} {'id':1,'text':'b'}"))
        .contains("'saved':2");
    assertThat(run(0, "read", space, "Note", "id=1"))
        .isEqualTo("{'id':1,'text':'a'}\n{'id':1,'text':'b'}");
    assertThat(run(0, "take", space, "Note", "text=b")).isEqualTo("{'id':1,'text':'b'}");
    assertThat(run(3, "take", space, "Note", "text=b", "--wait=0.05")).isEmpty();
    assertThat(run(0, "count", space, "Note")).isEqualTo("1");
    assertThat(run(1, "count", space, "Note", "id=x"))
        .isEqualTo("blackboard: Note.id must be of type long, not 'x'");
    run(0, "write", space, "Divide", "[{'id':5,'by':0}]");
    assertThat(run(0, "await", space)).isEqualTo("{'finished':true,'failed_tasks':1}");
    assertThat(run(0, "explain", space, "Divide", "id=5")).contains("by zero");
    assertThat(Ran.on(nodes.path(), Stream.of("cluster", "status")).out())
        .containsPattern(
            "space " + space.substring(space.indexOf('=') + 1) + ":.*failed tasks: 1,");
    assertThat(run(0, "parked", space, "--discard=all")).isEqualTo("{'discarded':1}");
  }
}
