package blackboard.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.net.Address;
import blackboard.node.Embedded;
import blackboard.node.data.TupleJson;
import blackboard.program.ProgramJar;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.memory.Account;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose map is behind must not let the old constructor change a template or a question. */
class MissedDeployTest {
  private static final String FOLDS = "Name { text = text.replace('A', 'a'); }";
  private static final String ANN = "{\"text\":\"Ann\"}";
  private static final String JOB = "{\"id\":1,\"name\":" + ANN + ",\"all\":[" + ANN + "]}";
  private static final String USER = "{\"name\":" + ANN + "}";

  record Name(String text) {}

  record User(Name name) {}

  @TempDir Path folder;
  private Embedded node;
  private NodeHttp http;
  private Blackboard other;
  private Space stale;
  private Space space;

  /** Leaves one tuple of each type for "Ann" and, before it, one or two for "ann". */
  private void missDeploy() throws Exception {
    node = Embedded.start(folder.resolve("data"));
    var anyPort = new Address("127.0.0.1", 0);
    http =
        NodeHttp.start(anyPort, node.address(), Optional.empty(), new Account(1L << 30), _ -> {});
    deploy(FOLDS);
    ClusterMap old = node.client().client().currentMap().join();
    http.useMapOf(() -> Optional.of(old));
    // It loads the program, and learns the clocks of the partitions.
    for (String name : List.of("Ann", "ann", "a", "b", "c", "d")) {
      call("DELETE", "tuples/User?name=" + ANN.replace("Ann", name), "", false);
    }
    other = Blackboard.connect(node.address(), Optional.empty());
    stale = other.space("jobs");

    deploy("");
    space = node.client().space("jobs");
    write("Job", JOB.replace("Ann", "ann").repeat(2) + JOB);
    write("User", USER.replace("Ann", "ann") + USER);
  }

  @AfterEach
  void stop() {
    other.close();
    http.close();
    node.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      textBlock =
          """
          POST tuples/Job/take?id=1&name=%s false
          POST tuples/Job/take?id=1&name=%s true
          POST tuples/Job/lease?id=1&field.all=[%s] false
          POST tuples/User/take?name=%s false
          POST tuples/User/take?at_key=%s true
          GET tuples/User?name=%s false
          GET tuples/User?wait_ms=9000&at_key=%s false
          GET tuples/Job?name=%s false
          GET tuples/Job/explain?name=%s false
          """)
  void aTemplateFindsItsOwnTuple(String method, String path, boolean keyed) throws Exception {
    missDeploy();
    assertThat(call(method, path.formatted(ANN), "", keyed)).contains(ANN).doesNotContain("ann");
  }

  @Test
  void aCount() throws Exception {
    missDeploy();
    assertThat(call("GET", "tuples/Job/count?name=" + ANN, "", false)).contains("\"count\":1");
  }

  @Test
  void aQuestion() throws Exception {
    missDeploy();
    assertThat(call("POST", "queries/Name", ANN, false)).contains("\"Ann\"");
  }

  @Test
  void aWatch() throws Exception {
    missDeploy();
    String cursor = call("POST", "tuples/Job/watch?name=" + ANN, "", false).split("\"", -1)[3];
    write("Job", JOB.replace("Ann", "ann") + JOB);
    assertThat(call("GET", "watches/" + cursor, "", false)).contains(JOB).doesNotContain("\"ann\"");
  }

  @ParameterizedTest
  @CsvSource({"name, false", "at_key, false", "name, true"})
  void aRemoval(String parameter, boolean keyed) throws Exception {
    missDeploy();
    assertThat(call("DELETE", "tuples/User?" + parameter + "=" + ANN, "", keyed))
        .contains("version");
    assertThat(space.readAll(Match.of(User.class))).containsExactly(new User(new Name("ann")));
  }

  /** The program's constructor also copies a caller's own record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJavaClientsTakeOrRemoval(boolean removes) throws Exception {
    missDeploy();
    var ann = Match.of(User.class).where(User::name, new Name("Ann"));
    if (removes) {
      try {
        stale.remove(ann);
      } catch (BlackboardException.Refused movedToAnotherPartition) {
        assertThat(movedToAnotherPartition).hasMessageContaining("nothing was removed");
        stale.remove(ann);
      }
    } else {
      stale.take(ann);
    }
    assertThat(space.readAll(Match.of(User.class))).containsExactly(new User(new Name("ann")));
  }

  private void write(String type, String json) {
    space.write(new TupleJson(space.async()).tuples(type, json.getBytes(UTF_8)));
  }

  private void deploy(String constructor) throws IOException {
    String source =
        """
        import blackboard.api.*;
        import java.util.List;
        public class Jobs implements Program {
          record Name(String text) { %s }
          record Job(long id, Name name, List<Name> all) {}
          record User(Name name) {}
          public void define(Rules r) {
            r.bag(Job.class, r.hashed(Long.class), Job::id);
            r.table(User.class, r.hashed(Name.class), User::name);
            r.query(Name.class, (name, snapshot) -> name.text());
          }
        }
        """
            .formatted(constructor);
    byte[] jar = ProgramJar.read(Files.writeString(folder.resolve("Jobs.java"), source));
    node.client().deploy("jobs", jar, Deployment.withPartitions(2));
  }

  private String call(String method, String path, String body, boolean keyed) throws Exception {
    int value = path.lastIndexOf('=') + 1;
    String encoded =
        value == 0
            ? path
            : path.substring(0, value) + URLEncoder.encode(path.substring(value), UTF_8);
    var request =
        HttpRequest.newBuilder(URI.create(http.url() + "/v1/spaces/jobs/" + encoded))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (keyed) request.header("Idempotency-Key", "once");
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
