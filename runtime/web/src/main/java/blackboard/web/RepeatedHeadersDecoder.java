package blackboard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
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
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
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
  private static final byte[] START = "GET /".getBytes(ISO_8859_1);
  private static final int METHOD_BYTES = START.length - 1;

  private static final FastThreadLocal<byte[]> TEXT =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[MOST_BYTES];
        }
      };

  /** All that followed a target, and what Netty made of it. */
  private record Parsed(byte[] text, HttpHeaders headers) {}

  private final HttpDecoderConfig config;
  private boolean hadLongHead;
  private @Nullable Parsed last;
  private boolean betweenRequests = true;

  /** Whether it is between requests, and holds no bytes of the next. */
  private boolean isAtRest;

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

  /** A read that is one such request, and no more, needs none of the decoder's buffers. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    Parsed known = last;
    if (known != null && isAtRest && message instanceof ByteBuf in && fits(in)) {
      byte[] text = copyOf(in);
      int size = in.readableBytes();
      int targetEnd = plainTargetEnd(text, size);
      if (targetEnd > 0 && Arrays.equals(text, targetEnd, size, known.text, 0, known.text.length)) {
        in.release();
        context.fireChannelRead(
            new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.GET,
                new String(text, METHOD_BYTES, targetEnd - METHOD_BYTES, ISO_8859_1),
                Unpooled.EMPTY_BUFFER,
                known.headers,
                EmptyHttpHeaders.INSTANCE,
                false));
        return;
      }
    }
    isAtRest = false;
    super.channelRead(context, message);
    isAtRest = betweenRequests && actualReadableBytes() == 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int first = in.readerIndex();
    boolean mayRepeat = betweenRequests && fits(in);
    super.decode(context, in, out);
    if (!out.isEmpty() && out.getFirst() instanceof HttpRequest head) {
      hadLongHead |= head.uri().length() + Exchange.headerBytes(head) > LONG_HEAD_BYTES;
    }
    betweenRequests =
        !out.isEmpty()
            && out.getLast() instanceof LastHttpContent end
            && end.decoderResult().isSuccess();
    // A request that begins and ends in one step, with this constant, has no body.
    if (mayRepeat
        && !in.isReadable()
        && out.size() == 2
        && out.getLast() == LastHttpContent.EMPTY_LAST_CONTENT
        && out.getFirst() instanceof HttpRequest head
        && head.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
      byte[] text = ByteBufUtil.getBytes(in, first, in.readerIndex() - first);
      int targetEnd = plainTargetEnd(text, text.length);
      if (targetEnd > 0) {
        last = new Parsed(Arrays.copyOfRange(text, targetEnd, text.length), head.headers());
      }
    }
  }

  private static boolean fits(ByteBuf in) {
    return in.readableBytes() <= MOST_BYTES;
  }

  /** It holds until this thread's next call. */
  private static byte[] copyOf(ByteBuf in) {
    byte[] text = TEXT.get();
    in.getBytes(in.readerIndex(), text, 0, in.readableBytes());
    return text;
  }

  /** Where the space after a GET's path is, or -1 unless the path is all visible ASCII. */
  private static int plainTargetEnd(byte[] text, int size) {
    int end = START.length;
    if (size < end || !Arrays.equals(text, 0, end, START, 0, end)) return -1;
    while (end < size && text[end] > ' ' && text[end] <= '~') end++;
    return end < size && text[end] == ' ' ? end : -1;
  }
}
