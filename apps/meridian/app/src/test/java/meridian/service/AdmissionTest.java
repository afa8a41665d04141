package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.web.Response;
import blackboard.web.Routes;
import blackboard.web.Takes;
import blackboard.web.WebServer;
import blackboard.wire.memory.Account;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AdmissionTest {
  @Test
  void staleLookupsThatWaitForRowsRefuseOnlyOthersThatWouldWait() throws Exception {
    var admission = new Admission(new Account(30_000));
    var fetched = new CompletableFuture<Response>();
    var waiting = new Semaphore(0);
    Routes routes =
        new Routes()
            .get(
                "/missing",
                Service.AT_A_RUN,
                call -> {
                  CompletableFuture<Response> reply =
                      admission.admit(
                          call,
                          () -> {
                            admission.requireRoomForRows();
                            return fetched;
                          });
                  waiting.release();
                  return reply;
                })
            .get("/cached", Service.AT_A_RUN, call -> admission.admit(call, Response.json(1)::now));
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1 << 20, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var ignored = HttpResponse.BodyHandlers.discarding();
      var missing = HttpRequest.newBuilder(URI.create(server.url() + "/missing?stale=ok")).build();
      var cached = HttpRequest.newBuilder(URI.create(server.url() + "/cached?stale=ok")).build();
      var first = http.sendAsync(missing, ignored);
      waiting.acquire();
      int second = http.send(missing, ignored).statusCode();
      int third = http.send(cached, ignored).statusCode();
      fetched.complete(Response.json(1));

      assertThat(List.of(first.join().statusCode(), second, third)).containsExactly(200, 429, 200);
    }
  }

  @Test
  void writesThatPileUpForTheClusterRefuseOneAnotherButNoStaleLookup() throws Exception {
    var admission = new Admission(new Account(600_000));
    var healed = new CompletableFuture<Response>();
    var waiting = new Semaphore(0);
    Routes routes =
        new Routes()
            .post(
                "/",
                Takes.BODY,
                call -> {
                  CompletableFuture<Response> reply = admission.admit(call, () -> healed);
                  waiting.release();
                  return reply;
                })
            .get("/", Service.AT_A_RUN, call -> admission.admit(call, Response.json(1)::now));
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1 << 20, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var ignored = HttpResponse.BodyHandlers.discarding();
      URI root = URI.create(server.url() + "/");
      HttpRequest write =
          HttpRequest.newBuilder(root)
              .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[30_000]))
              .build();
      var first = http.sendAsync(write, ignored);
      waiting.acquire();
      int second = http.send(write, ignored).statusCode();
      HttpRequest lookup = HttpRequest.newBuilder(root.resolve("/?stale=ok")).build();
      int stale = http.send(lookup, ignored).statusCode();
      healed.complete(Response.json(1));
      assertThat(second).isEqualTo(429);
      assertThat(stale).isEqualTo(200);
      assertThat(first.join().statusCode()).isEqualTo(200);
    }
  }
}
