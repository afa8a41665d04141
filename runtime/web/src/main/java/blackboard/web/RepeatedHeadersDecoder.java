package blackboard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Most clients send the same headers with every GET on a connection. Netty parses them once, and a
 * request whose bytes after the target are the same again shares the result. So nobody may change
 * the headers of a GET whose target is a path.
 */
final class RepeatedHeadersDecoder extends HttpRequestDecoder {
  private static final int MOST_BYTES = 2048;
  private static final int LONG_HEAD_BYTES = 8 << 10;
  private static final String METHOD = "GET ";

  /** All that followed a target, and what Netty made of it. */
  private record Parsed(String text, HttpHeaders headers) {}

  private final HttpDecoderConfig config;
  private boolean hadLongHead;
  private @Nullable Parsed last;
  private boolean betweenRequests = true;

  RepeatedHeadersDecoder(HttpDecoderConfig config) {
    super(config);
    this.config = config;
  }

  /**
   * Netty keeps a buffer as long as the longest line, so a new decoder takes over from this one.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    if (hadLongHead && betweenRequests && !context.isRemoved() && actualReadableBytes() == 0) {
      context.pipeline().replace(this, context.name(), new RepeatedHeadersDecoder(config));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    String text =
        betweenRequests && in.readableBytes() <= MOST_BYTES ? in.toString(ISO_8859_1) : "";
    int targetEnd = plainTargetEnd(text);
    if (targetEnd > 0
        && last != null
        && targetEnd + last.text.length() == text.length()
        && text.endsWith(last.text)) {
      in.skipBytes(text.length());
      out.add(
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.GET,
              text.substring(METHOD.length(), targetEnd),
              Unpooled.EMPTY_BUFFER,
              last.headers,
              EmptyHttpHeaders.INSTANCE,
              false));
      return;
    }
    super.decode(context, in, out);
    if (!out.isEmpty() && out.getFirst() instanceof HttpRequest head) {
      hadLongHead |= head.uri().length() + Exchange.headerBytes(head) > LONG_HEAD_BYTES;
    }
    betweenRequests =
        !out.isEmpty()
            && out.getLast() instanceof LastHttpContent end
            && end.decoderResult().isSuccess();
    // A request that begins and ends in one step, with this constant, has no body.
    if (targetEnd > 0
        && !in.isReadable()
        && out.size() == 2
        && out.getLast() == LastHttpContent.EMPTY_LAST_CONTENT
        && out.getFirst() instanceof HttpRequest head
        && head.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
      last = new Parsed(text.substring(targetEnd), head.headers());
    }
  }

  /** Where the space after a GET's path is, or -1 unless the path is all visible ASCII. */
  private static int plainTargetEnd(String text) {
    if (!text.startsWith(METHOD + "/")) return -1;
    int end = METHOD.length();
    while (end < text.length() && text.charAt(end) > ' ' && text.charAt(end) <= '~') end++;
    return text.startsWith(" ", end) ? end : -1;
  }
}
