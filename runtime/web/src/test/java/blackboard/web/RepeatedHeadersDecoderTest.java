package blackboard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RepeatedHeadersDecoderTest {
  private static final String ODD = " \t\r\n\0\13\f\177\200\377:/%a";
  private static final String USUAL = "GET /a HTTP/1.1\r\nhost: h\r\n\r\n";

  private final SplittableRandom random = new SplittableRandom(1);
  private int shortcuts;

  @Test
  void decodesWhatNettyDoesHoweverRequestsAreDamagedSplitOrJoined() {
    int connections = Integer.getInteger("connections", 20_000);
    for (int i = 0; i < connections; i++) {
      List<String> reads = reads();
      assertThat(decoded(new RepeatedHeadersDecoder(new HttpDecoderConfig()), reads))
          .as("%s", reads)
          .isEqualTo(decoded(new HttpRequestDecoder(new HttpDecoderConfig()), reads));
    }
    assertThat(shortcuts).isGreaterThan(connections);
  }

  @Test
  void anIdleConnectionKeepsNoDecoderThatHasReadALongUrl() {
    var first = new RepeatedHeadersDecoder(new HttpDecoderConfig().setMaxInitialLineLength(20_000));
    var channel = new EmbeddedChannel(first);
    String two = USUAL.replace("/a", "/a".repeat(5000)) + USUAL;
    int cut = two.length() - 5;
    for (String read : List.of(two.substring(0, cut), two.substring(cut), USUAL)) {
      channel.writeInbound(Unpooled.copiedBuffer(read, ISO_8859_1));
    }
    assertThat(channel.pipeline().first()).isNotSameAs(first);
    assertThat(channel.inboundMessages())
        .filteredOn(it -> it instanceof HttpRequest head && head.headers().contains("host"))
        .hasSize(3);
  }

  private List<String> reads() {
    List<String> reads = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      for (String part : request()) {
        int at = random.nextInt(part.length());
        char odd = ODD.charAt(random.nextInt(ODD.length()));
        String damaged = part.substring(0, at) + odd + part.substring(at + random.nextInt(2));
        reads.addAll(
            switch (random.nextInt(30)) {
              case 0 -> List.of(damaged);
              case 1 -> List.of(damaged, damaged, damaged.replace("/a", "/other"));
              case 2, 3 -> List.of(part.substring(0, at), part.substring(at));
              case 4, 5 -> List.of(reads.isEmpty() ? part : reads.removeLast() + part);
              default -> List.of(part);
            });
      }
    }
    return reads;
  }

  /** Bodies look like requests. */
  private List<String> request() {
    String line = (random.nextInt(10) == 0 ? "POST" : "GET") + " /a?n=" + random.nextInt(1000);
    String head = line + " HTTP/1.1\r\nhost: h\r\n";
    return switch (random.nextInt(25)) {
      case 0 -> List.of(head + "content-length: " + USUAL.length() + "\r\n\r\n", USUAL);
      case 1 ->
          List.of(
              head + "transfer-encoding: chunked\r\n\r\n%x\r\n".formatted(USUAL.length()),
              USUAL,
              "\r\n0\r\n\r\n");
      case 2 -> List.of(head + "transfer-encoding: chunked\r\n\r\n0\r\n\r\n");
      case 3 -> List.of(head + "content-length: 0\r\n\r\n");
      case 4 -> List.of(head + "content-length: 1\r\n\r\nx");
      case 5 -> List.of(head + "authorization: " + random.nextInt(2) + "\r\n\r\n");
      case 6 -> List.of(line + " HTTP/1.0\r\n\r\n");
      case 7 -> List.of(USUAL.replace("/a", "http://other/a"));
      default -> List.of(head + "\r\n");
    };
  }

  private String decoded(HttpRequestDecoder decoder, List<String> reads) {
    var channel = new EmbeddedChannel(decoder);
    reads.forEach(read -> channel.writeInbound(Unpooled.copiedBuffer(read, ISO_8859_1)));
    channel.finish();
    var text = new StringBuilder();
    for (Object message : channel.inboundMessages()) {
      Throwable fault = ((HttpObject) message).decoderResult().cause();
      if (fault != null) text.append(fault);
      else if (message instanceof FullHttpRequest) shortcuts++;
      if (message instanceof HttpRequest head) {
        text.append(List.of(head.method(), head.uri(), head.protocolVersion(), head.headers()));
      }
      if (message instanceof HttpContent body) text.append(body.content().toString(ISO_8859_1));
      if (message instanceof LastHttpContent) text.append(" and its end\n");
      ReferenceCountUtil.release(message);
    }
    return text.toString();
  }
}
