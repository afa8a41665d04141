package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DeliveryTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHangUpThatHasArrivedButIsUnreadCounts(boolean hangsUp) throws Exception {
    var mayAnswer = new CompletableFuture<Void>();
    var wasSent = new CompletableFuture<Boolean>();
    Routes routes =
        new Routes()
            .post(
                "/take",
                call -> {
                  // This stalls the connection's thread, so it cannot read meanwhile.
                  mayAnswer.join();
                  return call.deliver(Response.json("the tuple"), wasSent::complete);
                });
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      client
          .getOutputStream()
          .write("POST /take HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(US_ASCII));
      if (hangsUp) client.shutdownOutput();
      mayAnswer.complete(null);

      assertThat(wasSent.get()).isEqualTo(!hangsUp);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHangUpBehindManyPipelinedRequestsCounts(boolean hangsUp) throws Exception {
    var begun = new CompletableFuture<Void>();
    var match = new CompletableFuture<Void>();
    var wasSent = new CompletableFuture<Boolean>();
    Routes routes =
        new Routes()
            .post(
                "/take",
                call -> {
                  begun.complete(null);
                  return match.thenCompose(
                      _ -> call.deliver(Response.json("the tuple"), wasSent::complete));
                });
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      String take = "POST /take HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
      client.getOutputStream().write(take.repeat(1000).getBytes(US_ASCII));
      begun.get();
      Thread.sleep(300);
      if (hangsUp) client.shutdownOutput();
      match.complete(null);

      assertThat(wasSent.get()).isEqualTo(!hangsUp);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAClientThatReadsNothingIsHungUpOn(boolean reads) throws Exception {
    var wasSent = new CompletableFuture<Boolean>();
    Routes routes =
        new Routes()
            .post(
                "/take",
                call -> {
                  call.hangUpIfStalledFor(Duration.ofSeconds(3));
                  return call.deliver(Response.json("x".repeat(16 << 20)), wasSent::complete);
                });
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var client = new Socket()) {
      client.setReceiveBufferSize(64 << 10);
      client.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
      client
          .getOutputStream()
          .write("POST /take HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(US_ASCII));
      if (reads) {
        // Too little for the socket to ask for more by itself.
        for (int i = 0; i < 40; i++) {
          client.getInputStream().skipNBytes(20_000);
          Thread.sleep(100);
        }
        client.getInputStream().skipNBytes((16 << 20) - 40 * 20_000);
      }

      assertThat(wasSent.get()).isEqualTo(reads);
    }
  }
}
