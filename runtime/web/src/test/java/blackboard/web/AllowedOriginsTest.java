package blackboard.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.access.Need;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AllowedOriginsTest {
  private static final String SITE = "https://app.example";

  /** Gives the status, and the site that may read the reply. */
  private static String call(WebServer server, String method, String path, String origin) {
    try (var http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(URI.create(server.url() + path))
              .method(method, HttpRequest.BodyPublishers.noBody())
              .header("Origin", origin);
      var reply = http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding()).join();
      return reply.statusCode()
          + " "
          + reply.headers().firstValue("access-control-allow-origin").orElse("none");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {SITE, "HTTPS://App.Example:443/", "*"})
  void aNamedSiteMayReadAndNeverWrite(String named) throws IOException {
    var writes = new AtomicInteger();
    Routes routes =
        new Routes()
            .post("/read", Need.READ, _ -> Response.json(0).now())
            .post("/write", Need.WRITE, _ -> Response.json(writes.incrementAndGet()).now())
            .allowing(AllowedOrigins.of(List.of(named)));
    var options = new WebServer.Options("127.0.0.1", 0, 1, 100, Optional.empty());
    try (var server = WebServer.start(options, routes)) {
      assertThat(call(server, "OPTIONS", "/read", SITE)).isEqualTo("200 " + SITE);
      assertThat(call(server, "POST", "/read", SITE)).isEqualTo("200 " + SITE);
      assertThat(call(server, "POST", "/read?bad=1", SITE)).isEqualTo("400 " + SITE);
      assertThat(call(server, "POST", "/write", SITE)).isEqualTo("403 " + SITE);
      assertThat(call(server, "POST", "/read", SITE + ".test"))
          .isEqualTo(named.equals("*") ? "200 " + SITE + ".test" : "403 none");
      assertThat(writes).hasValue(0);
      assertThat(call(server, "POST", "/write", server.url())).startsWith("200");
    }
  }

  @Test
  void onlyAnOriginCanBeNamed() {
    for (String bad : List.of("app.example", SITE + "/page", "https://*.example", "null", "")) {
      assertThatThrownBy(() -> AllowedOrigins.of(List.of(bad))).hasMessageContaining("origin");
    }
  }
}
