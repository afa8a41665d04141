package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Need;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DeliveryTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @EnabledOnOs(OS.LINUX)
  void whatASocketHasAcceptedIsAcknowledgedOnlyOnceItHasArrived(boolean reads) throws Exception {
    int length = 100_000;
    var sent = new CompletableFuture<CompletableFuture<Boolean>>();
    Routes routes =
        new Routes()
            .post(
                "/take",
                Need.ANY_TOKEN,
                call ->
                    call.deliver(
                        Response.json("x".repeat(length)),
                        _ -> sent.complete(call.whenAcknowledged())));
    try (var server =
        WebServer.start(new WebServer.Options("127.0.0.1", 0, 1, 10, Optional.empty()), routes)) {
      try (var client = new Socket()) {
        client.setReceiveBufferSize(4096);
        client.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
        client
            .getOutputStream()
            .write(
                "POST /take HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
                    .getBytes(StandardCharsets.US_ASCII));
        assertThat(sent.join()).isNotDone();
        if (reads) assertThat(client.getInputStream().readAllBytes()).hasSizeGreaterThan(length);
      }
      assertThat(sent.join().get()).isEqualTo(reads);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aResetIsNoAcknowledgement() throws Exception {
    var sent = new CompletableFuture<CompletableFuture<Boolean>>();
    var client = new Socket();
    Routes routes =
        new Routes()
            .post(
                "/take",
                Need.ANY_TOKEN,
                call -> {
                  // The connection's thread is here, so it writes before it sees the hang-up.
                  try {
                    client.close();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                  call.whenSent(_ -> sent.complete(call.whenAcknowledged()));
                  return CompletableFuture.completedFuture(Response.json("the tuple"));
                });
    try (client;
        var server =
            WebServer.start(
                new WebServer.Options("127.0.0.1", 0, 1, 10, Optional.empty()), routes)) {
      client.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port()));
      String head = "POST /take HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
      client.getOutputStream().write(head.getBytes(US_ASCII));

      assertThat(sent.get().get()).isFalse();
    }
  }

  @Test
  void aSocketThatCannotBeAskedGivesNoAcknowledgement() throws Exception {
    var channel = new EmbeddedChannel();
    var _ = channel.close();

    assertThat(Acknowledgement.of(channel).get()).isFalse();
  }

  /** Under TLS 1.3 a client may say that it has closed, and keep TCP open for the answer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCloseOfTlsAloneIsAHangUp(boolean isUnread, @TempDir Path folder) throws Exception {
    Authority.issue(folder, List.of("127.0.0.1"));
    Credentials credentials = Credentials.load(folder);
    var asked = new CompletableFuture<Void>();
    var mayAnswer = new CompletableFuture<Void>();
    var wasSent = new CompletableFuture<Boolean>();
    Routes routes =
        new Routes()
            .post(
                "/take",
                Need.ANY_TOKEN,
                call -> {
                  asked.complete(null);
                  if (isUnread) mayAnswer.join();
                  return mayAnswer.thenCompose(
                      _ -> call.deliver(Response.json("the tuple"), wasSent::complete));
                });
    var security = Optional.of(WebServer.Security.of(credentials));
    try (var server =
            WebServer.start(new WebServer.Options("127.0.0.1", 0, 1, 10, security), routes);
        var tcp =
            new Socket(InetAddress.getLoopbackAddress(), server.port()) {
              @Override
              public void shutdownOutput() {}
            };
        Socket client =
            credentials
                .sslContext()
                .getSocketFactory()
                .createSocket(tcp, "127.0.0.1", server.port(), false)) {
      tcp.setTcpNoDelay(true);
      String head =
          "POST /take HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer "
              + credentials.token()
              + "\r\n\r\n";
      client.getOutputStream().write(head.getBytes(US_ASCII));
      asked.get();
      client.shutdownOutput();
      mayAnswer.complete(null);

      assertThat(wasSent.get()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHangUpThatHasArrivedButIsUnreadCounts(boolean hangsUp) throws Exception {
    var mayAnswer = new CompletableFuture<Void>();
    var wasSent = new CompletableFuture<Boolean>();
    Routes routes =
        new Routes()
            .post(
                "/take",
                Need.ANY_TOKEN,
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
                Need.ANY_TOKEN,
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

  @Test
  void aHangUpWhileTheThreadIsBusyWithOthersIsSeenBeforeTheWrite() throws Exception {
    var isBusy = new CompletableFuture<Boolean>();
    var hasHungUp = new CompletableFuture<Boolean>();
    var wasSent = new CompletableFuture<Boolean>();
    Routes routes =
        new Routes()
            .post(
                "/take",
                Need.ANY_TOKEN,
                call -> {
                  var reply = call.deliver(Response.json("the tuple"), wasSent::complete);
                  call.executor()
                      .execute(() -> {
                        isBusy.complete(true);
                        hasHungUp.join();
                      });
                  return reply;
                });
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      client
          .getOutputStream()
          .write("POST /take HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(US_ASCII));
      isBusy.get();
      client.shutdownOutput();
      Thread.sleep(300);
      hasHungUp.complete(true);

      assertThat(wasSent.get()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "100000, false", "100000, true"})
  void aReplysEndAndTheNextReplyWaitForTheLastWord(int length, boolean mayEnd) throws Exception {
    var asked = new CompletableFuture<Boolean>();
    var answer = new CompletableFuture<Boolean>();
    var wasSent = new CompletableFuture<Boolean>();
    Routes routes =
        new Routes()
            .get("/next", Need.ANY_TOKEN, _ -> Response.json("next").now())
            .post(
                "/take",
                Need.ANY_TOKEN,
                call -> {
                  call.askBeforeEnd(() -> {
                    asked.complete(true);
                    return answer;
                  });
                  return call.deliver(Response.json("x".repeat(length) + "!"), wasSent::complete);
                });
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      String take = "POST /take HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
      String next = "GET /next HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n";
      client.getOutputStream().write((take + next).getBytes(US_ASCII));
      var _ = asked.thenRunAsync(() -> answer.complete(mayEnd), delayedExecutor(200, MILLISECONDS));
      String replies = new String(client.getInputStream().readAllBytes(), US_ASCII);

      assertThat(wasSent.get()).isEqualTo(mayEnd);
      if (mayEnd) {
        assertThat(replies).containsSubsequence("x!\"", "HTTP/1.1 200", "\"next\"");
      } else {
        assertThat(replies).contains("xxx").doesNotContain("!", "next");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextRequestWaitsForTheLastWord(boolean comesLate) throws Exception {
    var asked = new CompletableFuture<Boolean>();
    var answer = new CompletableFuture<Boolean>();
    Routes routes =
        takeWithLastWord(asked, answer, new CompletableFuture<>())
            .get(
                "/next",
                Need.ANY_TOKEN,
                _ -> Response.json(answer.isDone() ? "after" : "before").now());
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, routes);
        var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      String take = "POST /take HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
      String next = "GET /next HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n";
      client.getOutputStream().write((comesLate ? take : take + next).getBytes(US_ASCII));
      asked.get();
      if (comesLate) client.getOutputStream().write(next.getBytes(US_ASCII));
      Thread.sleep(300);
      answer.complete(true);

      assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
          .containsSubsequence("the tuple", "after");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWaitForTheLastWordIsNoStallButEndsWithAHangUp(boolean hangsUp) throws Exception {
    var asked = new CompletableFuture<Boolean>();
    var answer = new CompletableFuture<Boolean>();
    var wasSent = new CompletableFuture<Boolean>();
    var options = new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty());
    try (var server = WebServer.start(options, takeWithLastWord(asked, answer, wasSent));
        var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      client
          .getOutputStream()
          .write("POST /take HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(US_ASCII));
      asked.get();
      if (hangsUp) {
        client.shutdownOutput();
      } else {
        Thread.sleep(1000);
        answer.complete(true);
      }

      assertThat(wasSent.get(10_000, MILLISECONDS)).isEqualTo(!hangsUp);
    }
  }

  private static Routes takeWithLastWord(
      CompletableFuture<Boolean> asked,
      CompletableFuture<Boolean> answer,
      CompletableFuture<Boolean> wasSent) {
    return new Routes()
        .post(
            "/take",
            Need.ANY_TOKEN,
            call -> {
              call.hangUpIfStalledFor(Duration.ofMillis(200));
              call.askBeforeEnd(() -> {
                asked.complete(true);
                return answer;
              });
              return call.deliver(Response.json("the tuple"), wasSent::complete);
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAClientThatReadsNothingIsHungUpOn(boolean reads) throws Exception {
    var wasSent = new CompletableFuture<Boolean>();
    Routes routes =
        new Routes()
            .post(
                "/take",
                Need.ANY_TOKEN,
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
