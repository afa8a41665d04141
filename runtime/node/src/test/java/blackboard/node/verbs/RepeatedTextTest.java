package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** The same text under the same key is the same write, whatever a newer constructor makes of it. */
@SuppressWarnings("SameNameButDifferent") // Two revisions of one record.
class RepeatedTextTest extends OnCluster {
  public static final class Lax implements Program {
    record Order(long id, String email) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Lax.Order.class, rules.hashed(Long.class), Lax.Order::id);
    }
  }

  public static final class Strict implements Program {
    record Order(long id, String email) {
      Order {
        email = email.toLowerCase(Locale.ROOT);
        if (email.isEmpty()) throw new IllegalArgumentException("no address");
      }
    }

    @Override
    public void define(Rules rules) {
      rules.bag(Strict.Order.class, rules.hashed(Long.class), Strict.Order::id);
    }
  }

  public static final class Wider implements Program {
    record Order(long id, String email, long rank) {}

    record Job(long id, long wait_ms) {}

    record Row(long id) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.bag(Wider.Order.class, ids, Wider.Order::id);
      rules.bag(Job.class, ids, Job::id);
      rules.table(Row.class, ids, Row::id);
    }
  }

  private static final String ANN = "{'id':1,'email':'Ann@Example.org'}";
  private static final String NOBODY = "{'id':2,'email':''}";

  private final String name = deploy(new Lax()).spec().name();

  @Test
  void afterAConstructorThatChangesAField() throws Exception {
    String first = post("a", ANN);
    String typed = run(0, "write", "Order", ANN, "--once", "b", "--space", name);
    String piped = runOn(ANN, 0, "write", "Order", "--once", "c", "--space", name);
    tighten();

    assertThat(post("a", ANN)).startsWith("200").isEqualTo(first);
    assertThat(run(0, "write", "Order", ANN, "--once", "b", "--space", name)).isEqualTo(typed);
    assertThat(runOn(ANN, 0, "write", "Order", "--once", "c", "--space", name)).isEqualTo(piped);
    assertThat(post("a", ANN.replace("Ann", "Bob"))).contains("a different request");
    assertThat(cluster.space(name).count(Match.of(Strict.Order.class))).isEqualTo(3);
  }

  @Test
  void afterAConstructorThatRefusesIt() throws Exception {
    String first = post("a", NOBODY);
    assertThat(cluster.space(name).take(Match.of(Lax.Order.class))).isPresent();
    tighten();

    assertThat(post("a", NOBODY)).startsWith("200").isEqualTo(first);
    assertThat(post("b", NOBODY)).startsWith("400").contains("no address");
    assertThat(post("b", ANN)).as("a refusal uses no key up").startsWith("200");
    assertThat(cluster.space(name).count(Match.of(Strict.Order.class))).isOne();
  }

  @Test
  void fromStandardInputAfterAConstructorThatRefusesIt() throws Exception {
    String first = runOn(NOBODY, 0, "write", "Order", "--once", "a", "--space", name);
    assertThat(cluster.space(name).take(Match.of(Lax.Order.class))).isPresent();
    tighten();

    assertThat(runOn(NOBODY, 0, "write", "Order", "--once", "a", "--space", name)).isEqualTo(first);
    runOn(ANN + NOBODY, 1, "write", "Order", "--once", "a", "--space", name);
    runOn(ANN + NOBODY, 1, "write", "Order", "--once", "b", "--space", name);
    assertThat(cluster.space(name).count(Match.of(Strict.Order.class))).isZero();
  }

  @Test
  void aCompletionAfterAConstructorThatRefusesItsOutput() throws Exception {
    String outputs = "{'Order':[%s]}".formatted(NOBODY);
    String done = leaseAnOrder();
    String many = "[{'lease':'%s','outputs':%s}]".formatted(done, outputs);
    String first = post("/leases/complete", "a", many);
    assertThat(cluster.space(name).take(Match.of(Lax.Order.class))).isPresent();
    String standing = leaseAnOrder();
    tighten();

    assertThat(post("/leases/complete", "a", many)).startsWith("200").isEqualTo(first);
    assertThat(post("/leases/" + done + "/complete", "a", outputs)).startsWith("200");
    run(0, "complete", done, outputs, "--space", name);
    runOn(many, 0, "complete", "--space", name);
    assertThat(post("/leases/" + standing + "/complete", "b", outputs))
        .contains("400", "no address");
    cluster.space(name).complete(standing, List.of());
    assertThat(cluster.space(name).count(Match.of(Strict.Order.class))).isZero();
  }

  @Test
  void aCompletionAfterAConstructorThatChangesItsOutput() throws Exception {
    String outputs = "{'Order':[%s]}".formatted(ANN);
    String path = "/leases/" + leaseAnOrder() + "/complete";
    String first = post(path, "a", outputs);
    tighten();

    assertThat(post(path, "a", outputs)).startsWith("200").isEqualTo(first);
    assertThat(post(path, "b", outputs.replace("Ann", "Bob"))).contains("expired");
    assertThat(cluster.space(name).count(Match.of(Strict.Order.class))).isOne();
  }

  @Test
  void takesAndRemovalsAfterTheirTypeOrFieldIsLeftOut() throws Exception {
    cluster.deploy(name, Wider.class, Deployment.withPartitions(PARTITIONS));
    run(0, "write", "Job", "{'id':1,'wait_ms':0}{'id':2,'wait_ms':0}", "--space", name);
    run(
        0,
        "write",
        "Order",
        "{'id':1,'email':'a','rank':1}{'id':2,'email':'b','rank':2}",
        "--space",
        name);
    List<String> first = takeAndRemove();
    assertThat(first).allMatch(it -> it.matches("(?s)(200 )?\\{.(tuples.:\\[\\{|id|version).*"));
    assertThat(post("/rollback", "back", "")).startsWith("200");

    assertThat(takeAndRemove()).isEqualTo(first);
    assertThat(post("/tuples/Job/take", "new", "")).contains("404", "has no tuple type Job");
    assertThat(post("/tuples/Order/take?rank=1", "new", "")).contains("400", "has no field rank");
    assertThat(post("new", ANN)).as("a refusal uses no key up").startsWith("200");
  }

  @Test
  void aLongInputIsSavedWholeAndRepeatedThoughARollbackLeavesOutItsField() throws Exception {
    cluster.deploy(name, Wider.class, Deployment.withPartitions(PARTITIONS));
    var space = cluster.space(name);
    String input = "{'id':1,'email':'a','rank':1}\n".repeat(600_000);
    var write =
        inBackground(() -> runOn(input, 0, "write", "Order", "--once", "a", "--space", name));
    assertThat(space.read(Match.of("Order").at(1L), LONG)).isPresent();
    assertThat(post("/rollback", "back", "")).startsWith("200");

    assertThat(write.get()).contains("'saved':600000");
    assertThat(runOn(input, 0, "write", "Order", "--once", "a", "--space", name))
        .isEqualTo(write.get());
    assertThat(space.count(Match.of("Order"))).isEqualTo(600_000);
    cluster.drop(name);
  }

  private List<String> takeAndRemove() throws Exception {
    return List.of(
        run(0, "take", "Job", "id=1", "--once", "a", "--space", name),
        post("/tuples/Job/take", "b", ""),
        post("/tuples/Order/take?rank=1", "c", ""),
        post("/tuples/Order/lease?lease_ms=600000", "d", ""),
        send("DELETE", "/tuples/Row?id=1", "e", ""));
  }

  @Test
  void aFieldWithTheNameOfAnOptionNarrowsATakeAndItsRepeat() throws Exception {
    cluster.deploy(name, Wider.class, Deployment.withPartitions(PARTITIONS));
    run(0, "write", "Job", "{'id':1,'wait_ms':4}{'id':1,'wait_ms':5}", "--space", name);
    String take = "/tuples/Job/take?field.wait_ms=5&wait_ms=";

    assertThat(post(take + 4, "a", ""))
        .contains("\"wait_ms\":5")
        .isEqualTo(post(take + 9, "a", ""));
    assertThat(post(take + 4, "b", "")).contains("[]");
    assertThat(post("/tuples/Job/take?id=2&field.id=1", "c", "")).contains("400", "only once");
  }

  private String leaseAnOrder() {
    cluster.space(name).write(new Lax.Order(3, "c"));
    return cluster
        .space(name)
        .lease(Match.of(Lax.Order.class), Duration.ofHours(1), Duration.ZERO)
        .orElseThrow()
        .lease();
  }

  private void tighten() throws Exception {
    cluster.deploy(name, Strict.class, Deployment.withPartitions(PARTITIONS));
    // A node that lacks a field asks for the newest program.
    assertThat(post("probe", "{'unknown':1}")).startsWith("400");
  }

  private String post(String key, String json) throws Exception {
    return post("/tuples/Order", key, json);
  }

  private String post(String path, String key, String json) throws Exception {
    return send("POST", path, key, json);
  }

  private String send(String method, String path, String key, String json) throws Exception {
    var url = URI.create(nodes.http(1).orElseThrow() + "/v1/spaces/" + name + path);
    var request =
        HttpRequest.newBuilder(url)
            .header("Idempotency-Key", key)
            .method(method, HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')));
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var reply = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return reply.statusCode() + " " + reply.body();
    }
  }
}
