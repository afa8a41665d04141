package meridian.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.web.HttpCall;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.web.WebServer;
import blackboard.wire.access.Need;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A server for the driver to practise on. Its replies have the right form and no meaning. */
final class StandIn {
  private static final int THREADS = 4;
  private static final byte[] ROUTE =
      "{\"run\":0,\"reachable\":true,\"time\":0,\"path\":[]}".getBytes(UTF_8);

  private static final byte[] NO_ROUTES = "{\"run\":0,\"routes\":[]}".getBytes(UTF_8);

  private StandIn() {}

  static WebServer start() throws IOException {
    return WebServer.start(
        new WebServer.Options("127.0.0.1", 0, THREADS, 8 << 20, Optional.empty()),
        new Routes()
            .get(
                "/v1/route",
                Need.ANY_TOKEN,
                RouteInput.ANY_PARAMETERS,
                _ -> Response.encodedJson(ROUTE).now())
            .post(
                "/v1/routes",
                Need.ANY_TOKEN,
                RouteInput.ANY_PARAMETERS.andBody(),
                _ -> Response.encodedJson(NO_ROUTES).now())
            .post("/v1/traffic", Need.ANY_TOKEN, RouteInput.BODY, call -> receipt(call).now()));
  }

  private static Response receipt(HttpCall call) {
    int rows = (int) new String(call.body(), UTF_8).lines().count();
    return Response.json(Map.of("runs", new long[rows], "rejected", List.of()));
  }
}
