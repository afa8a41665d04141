package blackboard.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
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
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node whose map is behind must not let the old constructor change a template. */
class MissedDeployTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "Name,{\"text\":\"Ann\"},take?name",
    "List<Name>,[{\"text\":\"Ann\"}],lease?field.name"
  })
  void aRecordInATemplate(String type, String ann, String verb) throws Exception {
    try (Embedded node = Embedded.start();
        NodeHttp http =
            NodeHttp.start(
                new Address("127.0.0.1", 0),
                node.address(),
                Optional.empty(),
                new Account(1L << 30),
                _ -> {})) {
      deploy(node, type, "Name { text = text.toLowerCase(Locale.ROOT); }");
      ClusterMap old = node.client().client().currentMap().join();
      http.useMapOf(() -> Optional.of(old));
      String url =
          http.url()
              + "/v1/spaces/jobs/tuples/Job/"
              + verb
              + "="
              + URLEncoder.encode(ann, UTF_8)
              + "&id=1";
      assertThat(post(url)).contains("[]");

      deploy(node, type, "");
      var jobs = node.client().space("jobs");
      String job = "{\"id\":1,\"name\":" + ann + "}";
      byte[] both = (job.replace("Ann", "ann") + job).getBytes(UTF_8);
      jobs.write(new TupleJson(jobs.async()).tuples("Job", both));

      assertThat(post(url)).contains(job);
    }
  }

  private void deploy(Embedded node, String type, String constructor) throws IOException {
    String source =
        """
        import blackboard.api.*;
        import java.util.List;
        import java.util.Locale;
        public class Jobs implements Program {
          record Name(String text) { %s }
          record Job(long id, %s name) {}
          public void define(Rules r) { r.bag(Job.class, r.hashed(Long.class), Job::id); }
        }
        """
            .formatted(constructor, type);
    byte[] jar = ProgramJar.read(Files.writeString(folder.resolve("Jobs.java"), source));
    node.client().deploy("jobs", jar, Deployment.DEFAULT);
  }

  private static String post(String url) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(url)).POST(HttpRequest.BodyPublishers.noBody());
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }
  }
}
