package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SmallServiceTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private CompletableFuture<Integer> status(URI target) {
    return http.sendAsync(
            HttpRequest.newBuilder(target).build(), HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  @Test
  void reachSetsThatTogetherOutweighTheHeapTakeTurns(@TempDir Path folder) throws IOException {
    try (var shell = new Shell(folder)) {
      shell.succeed("generate --out . --edges 300000");
      shell.succeed("load --cluster c graph.gr --origins origins.csv");
      URI service = shell.serve("--threads 2 --cache-mib 4", "-Xmx128m").url();
      var asked =
          Stream.generate(() -> status(service.resolve("/v1/reach?origin=depots")))
              .limit(64)
              .toList();
      assertThat(asked.stream().map(CompletableFuture::join)).contains(200).isSubsetOf(200, 429);
      assertThat(status(service.resolve("/v1/route?from=1&to=5000")).join()).isEqualTo(200);
    }
  }
}
