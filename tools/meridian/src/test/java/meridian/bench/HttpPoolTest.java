package meridian.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.web.Response;
import blackboard.web.Routes;
import blackboard.web.WebServer;
import blackboard.wire.access.Need;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import meridian.service.ServiceClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpPoolTest {
  private final CompletableFuture<Response> held = new CompletableFuture<>();
  private final Semaphore arrived = new Semaphore(0);
  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();
  private final WebServer server;
  private final HttpPool pool;

  HttpPoolTest() throws IOException {
    Routes routes =
        new Routes()
            .get(
                "/bytes/{count}",
                Need.READ,
                call -> Response.encodedJson(new byte[Integer.parseInt(call.path("count"))]).now())
            .get(
                "/held",
                Need.READ,
                _ -> {
                  arrived.release();
                  return held;
                });
    server = WebServer.start(new WebServer.Options("127.0.0.1", 0, 1, 0, Optional.empty()), routes);
    pool = new HttpPool(loop, new ServiceClient(URI.create(server.url()), Optional.empty()), 1, 1);
  }

  @AfterEach
  void stop() {
    var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    server.close();
  }

  @Test
  void readsRepliesWhetherOrNotTheyComeInOnePiece() {
    for (int bytes : new int[] {0, 5, 3_000_000, 300, 5000, 5}) {
      assertThat(get("/bytes/" + bytes)).isEqualTo("200 " + bytes);
      assertThat(get("/nothing")).startsWith("404 ");
    }
  }

  @Test
  void aRequestThatWaitsForAConnectionDoesNotCountAsSent() throws InterruptedException {
    var sent = new AtomicInteger();
    var replied = new Semaphore(0);
    var listener =
        new HttpPool.Listener() {
          @Override
          public void sent() {
            sent.incrementAndGet();
          }

          @Override
          public void replied(int status, byte[] body) {
            replied.release();
          }
        };
    int count = HttpPool.MAX_CONNECTIONS + 10;
    for (int i = 0; i < count; i++) {
      loop.execute(() -> pool.get("/held", listener));
    }
    arrived.acquire(HttpPool.MAX_CONNECTIONS);
    assertThat(sent).hasValue(HttpPool.MAX_CONNECTIONS);
    held.complete(Response.json(0));
    replied.acquire(count);
    assertThat(sent).hasValue(count);
  }

  @Test
  void aBrokenConnectionIsToldFromOneThatWasRefused() throws InterruptedException {
    var broken = CompletableFuture.supplyAsync(() -> get("/held"));
    arrived.acquire();
    server.close();

    assertThat(broken.join()).startsWith(NoReply.BROKEN.status() + " ");
    String refused = NoReply.NOT_CONNECTED.status() + " ";
    // Idle connections break first.
    assertThat(Stream.generate(() -> get("/held")).limit(5)).anyMatch(it -> it.startsWith(refused));
  }

  @Test
  void aRequestOutlastsAFailureToOpenOneMoreConnection() throws Exception {
    var replies = new LinkedBlockingQueue<String>();
    HttpPool.Listener listener =
        (status, body) -> replies.add(status + " " + new String(body, UTF_8));
    HttpPool narrow;
    Socket only;
    try (var port = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      URI url = URI.create("http://127.0.0.1:" + port.getLocalPort());
      narrow = new HttpPool(loop, new ServiceClient(url, Optional.empty()), 0, 1);
      loop.execute(() -> narrow.get("/first", listener));
      only = port.accept();
    }
    try (only) {
      var lines = new BufferedReader(new InputStreamReader(only.getInputStream(), UTF_8));
      assertThat(lines.readLine()).startsWith("GET /first");
      loop.execute(() -> narrow.get("/second", listener));
      assertThat(replies.poll(500, TimeUnit.MILLISECONDS)).isNull();

      byte[] reply = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok".getBytes(UTF_8);
      only.getOutputStream().write(reply);
      assertThat(lines.lines().anyMatch(it -> it.startsWith("GET /second"))).isTrue();
      only.getOutputStream().write(reply);
      assertThat(List.of(replies.take(), replies.take())).containsOnly("200 ok");
    }
    // The connection may be found broken first.
    loop.execute(() -> Stream.of("/third", "/fourth").forEach(it -> narrow.get(it, listener)));
    assertThat(List.of(replies.take(), replies.take()))
        .anyMatch(it -> it.contains("ConnectException"));
  }

  @Test
  void timeInTheQueueCostsNoConnection() throws Exception {
    var replies = new LinkedBlockingQueue<Integer>();
    HttpPool.Listener listener = (status, _) -> replies.add(status);
    var seconds = new AtomicInteger();
    HttpPool narrow;
    Socket only;
    try (var port = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      var service =
          new ServiceClient(
              URI.create("http://127.0.0.1:" + port.getLocalPort()), Optional.empty());
      narrow = new HttpPool(loop, service, 0, 1, () -> TimeUnit.SECONDS.toNanos(seconds.get()));
      loop.execute(() -> narrow.get("/first", listener));
      only = port.accept();
    }
    try (only) {
      var lines = new BufferedReader(new InputStreamReader(only.getInputStream(), UTF_8));
      byte[] reply = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n".getBytes(UTF_8);
      assertThat(lines.readLine()).startsWith("GET /first");
      loop.submit(() -> narrow.get("/second", listener)).get();
      seconds.set(9);
      only.getOutputStream().write(reply);
      assertThat(lines.lines().anyMatch(it -> it.startsWith("GET /second"))).isTrue();
      loop.submit(() -> narrow.get("/third", listener)).get();
      seconds.set(35);
      loop.submit(narrow::expire).get();
      only.getOutputStream().write(reply);

      assertThat(List.of(replies.take(), replies.take(), replies.take()))
          .containsExactly(200, NoReply.NEVER_SENT.status(), 200);
    }
  }

  @Test
  void trafficPassesOverAServiceOnlyWhileItIsSilent() throws Exception {
    var seconds = new AtomicInteger();
    var service = new ServiceClient(URI.create(server.url()), Optional.empty());
    var slow = new HttpPool(loop, service, 1, 1, () -> TimeUnit.SECONDS.toNanos(seconds.get()));
    Balancer balancer = Balancer.inTurn(List.of(service, service));
    Callable<Integer> choice = () -> balancer.serviceForTraffic(0, List.of(slow, pool));
    var replied = new Semaphore(0);
    loop.execute(() -> slow.get("/held", (_, _) -> replied.release()));
    arrived.acquire();
    assertThat(loop.submit(choice).get()).isZero();

    seconds.set(2);
    assertThat(loop.submit(choice).get()).isOne();

    held.complete(Response.json(0));
    replied.acquire();
    assertThat(loop.submit(choice).get()).isZero();
  }

  private String get(String target) {
    var reply = new CompletableFuture<String>();
    loop.execute(
        () -> pool.get(target, (status, body) -> reply.complete(status + " " + body.length)));
    return reply.join();
  }
}
