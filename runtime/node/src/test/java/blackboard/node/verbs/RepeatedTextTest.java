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
    var url = URI.create(nodes.http(1).orElseThrow() + "/v1/spaces/" + name + path);
    var request =
        HttpRequest.newBuilder(url)
            .header("Idempotency-Key", key)
            .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"')));
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var reply = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return reply.statusCode() + " " + reply.body();
    }
  }
}
