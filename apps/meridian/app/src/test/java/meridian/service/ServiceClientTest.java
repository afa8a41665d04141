package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.web.WebServer;
import blackboard.wire.access.Need;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy may serve several maps, each under a path. */
class ServiceClientTest {
  @ParameterizedTest
  @CsvSource({"'', ''", "/, ''", "/staging, /staging", "/staging/, /staging", "/a/b#map, /a/b"})
  void requestsGoUnderTheUrlsPath(String given, String served) throws IOException {
    var routes = new Routes();
    for (String path : List.of("", "/staging", "/a/b")) {
      Routes.Handler named = _ -> Response.json(Map.of("path", path)).now();
      routes.get(path + "/v1/status", Need.READ, named);
      routes.post(path + "/v1/traffic", Need.WRITE, RouteInput.BODY.and("add"), named);
    }
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1024, Optional.empty());
    try (WebServer server = WebServer.start(options, routes)) {
      var client = new ServiceClient(URI.create(server.url() + given), Optional.empty());

      assertThat(client.get("/v1/status").get("path").asString()).isEqualTo(served);
      assertThat(client.post("/v1/traffic?add=true", "1,2,3").get("path").asString())
          .isEqualTo(served);
    }
  }

  @Test
  void aQueryWouldBeDroppedAndSoIsRefused() {
    assertThatThrownBy(
            () -> new ServiceClient(URI.create("http://localhost/?map=2"), Optional.empty()))
        .hasMessageContaining("a service's URL looks like");
  }
}
