package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.node.Embedded;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.web.WebServer;
import blackboard.wire.access.Need;
import blackboard.wire.memory.Account;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import meridian.index.Graphs;
import meridian.index.RoadIndex;
import meridian.index.load.Loader;
import meridian.rules.Meridian;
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
                Need.ANY_TOKEN,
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
            .get(
                "/cached",
                Need.ANY_TOKEN,
                Service.AT_A_RUN,
                call -> admission.admit(call, Response.json(1)::now));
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
  void searchesThatWaitForRowsAreBoundedHoweverTheyCameByTheirRun() {
    var arrived = new CompletableFuture<Boolean>();
    try (Embedded node = Embedded.start();
        var searchers = new Searchers(1, new Admission(new Account(600_000)))) {
      new Loader(node.client(), "roads", Deployment.withPartitions(1), _ -> {})
          .load(Graphs.grid(3), List.of(), false);
      try (Mirror mirror =
          node.client().space("roads", new Meridian()).mirror(1 << 20, RoadIndex.TABLES)) {
        MirrorView view = mirror.fresh(Duration.ofSeconds(30)).join();
        List<CompletableFuture<Boolean>> lookups = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
          var waiting = new CompletableFuture<Boolean>();
          Thread caller = Thread.currentThread();
          CompletableFuture<Boolean> lookup =
              searchers.run(
                  view,
                  (_, _) -> {
                    if (Thread.currentThread().equals(caller)) {
                      view.compute(Function.identity()).join().beforeWaiting();
                    }
                    waiting.complete(true);
                    return arrived.join();
                  });
          lookups.add(lookup.exceptionally(error -> !error.getMessage().contains("too many")));
          CompletableFuture.anyOf(waiting, lookups.getLast()).join();
        }
        arrived.complete(true);

        assertThat(lookups).filteredOn(CompletableFuture::join).hasSize(4);
        assertThat(searchers.run(view, (index, _) -> index.route(1, 9, false)).join().reachable())
            .isTrue();
      }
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
                Need.ANY_TOKEN,
                RouteInput.BODY,
                call -> {
                  CompletableFuture<Response> reply = admission.admit(call, () -> healed);
                  waiting.release();
                  return reply;
                })
            .get(
                "/",
                Need.ANY_TOKEN,
                Service.AT_A_RUN,
                call -> admission.admit(call, Response.json(1)::now));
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
