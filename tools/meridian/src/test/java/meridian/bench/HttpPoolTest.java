package meridian.bench;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.web.Response;
import blackboard.web.Routes;
import blackboard.web.WebServer;
import blackboard.wire.access.Need;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

    assertThat(broken.join()).isEqualTo(NoReply.BROKEN.status() + " 0");
    String refused = NoReply.NOT_CONNECTED.status() + " 0";
    // Idle connections break first.
    assertThat(Stream.generate(() -> get("/held")).limit(5)).contains(refused);
  }

  private String get(String target) {
    var reply = new CompletableFuture<String>();
    loop.execute(
        () -> pool.get(target, (status, body) -> reply.complete(status + " " + body.length)));
    return reply.join();
  }
}
