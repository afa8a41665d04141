package blackboard.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.access.Need;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StreamedReplyTest {
  private static final String LAST =
      "GET /short HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

  private final AtomicInteger asked = new AtomicInteger();
  private final CompletableFuture<Boolean> sent = new CompletableFuture<>();

  private static Optional<String> twoMore(int piece) {
    return piece < 2 ? Optional.of("piece" + piece) : Optional.empty();
  }

  private WebServer serve(IntFunction<Optional<String>> pieces) throws IOException {
    Response reply =
        Response.of("text/plain", "first".getBytes(US_ASCII))
            .followedBy(() ->
                CompletableFuture.supplyAsync(() ->
                    pieces.apply(asked.getAndIncrement()).map(text -> text.getBytes(US_ASCII))));
    return WebServer.start(
        new WebServer.Options("127.0.0.1", 0, 1, 1000, Optional.empty()),
        new Routes()
            .get("/long", Need.ANY_TOKEN, call -> call.deliver(reply, sent::complete))
            .get("/short", Need.ANY_TOKEN, _ -> Response.json("after").now()));
  }

  private String exchange(IntFunction<Optional<String>> pieces, String line) throws IOException {
    try (WebServer server = serve(pieces);
        Socket socket = ask(server, line)) {
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private static Socket ask(WebServer server, String line) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    String requests = line + "\r\nHost: localhost\r\nConnection: keep-alive\r\n\r\n" + LAST;
    socket.getOutputStream().write(requests.getBytes(US_ASCII));
    return socket;
  }

  @Test
  void itsPiecesAreChunksAndTheNextReplyFollowsThem() throws IOException {
    assertThat(exchange(StreamedReplyTest::twoMore, "GET /long HTTP/1.1"))
        .contains("transfer-encoding: chunked")
        .contains("5\r\nfirst\r\n6\r\npiece0\r\n6\r\npiece1\r\n0\r\n\r\nHTTP/1.1 200")
        .endsWith("\"after\"");
    assertThat(sent.join()).isTrue();
  }

  @Test
  void inHttp10ItEndsWithItsConnection() throws IOException {
    assertThat(exchange(StreamedReplyTest::twoMore, "GET /long HTTP/1.0"))
        .contains("connection: close")
        .endsWith("\r\n\r\nfirstpiece0piece1");
  }

  @Test
  void forAClientThatAsksForCloseItEndsWithItsConnection() throws IOException {
    assertThat(exchange(StreamedReplyTest::twoMore, "GET /long HTTP/1.1\r\nConnection: close"))
        .doesNotContain("chunked")
        .endsWith("\r\n\r\nfirstpiece0piece1");
  }

  @Test
  void aHeadAsksForNoPiece() throws IOException {
    assertThat(exchange(StreamedReplyTest::twoMore, "HEAD /long HTTP/1.1"))
        .doesNotContain("first")
        .endsWith("\"after\"");
    assertThat(asked).hasValue(0);
  }

  @Test
  void aFailureLeavesItWithoutItsEnd() throws IOException {
    IntFunction<Optional<String>> failing =
        _ -> {
          throw new IllegalStateException("planted");
        };
    assertThat(exchange(failing, "GET /long HTTP/1.1")).endsWith("5\r\nfirst\r\n");
    assertThat(sent.join()).isFalse();
  }

  @Test
  void anEndlessOneGoesNoFurtherThanItsClientReads() throws IOException {
    String megabyte = "x".repeat(1 << 20);
    try (WebServer server = serve(_ -> Optional.of(megabyte))) {
      try (Socket socket = ask(server, "GET /long HTTP/1.1")) {
        socket.getInputStream().skipNBytes(10 << 20);
      }
      assertThat(sent.join()).isFalse();
      assertThat(asked).hasValueBetween(10, 100);
    }
  }
}
