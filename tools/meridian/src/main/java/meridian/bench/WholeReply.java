package meridian.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/** Reads the usual reply without parsing its headers, which would cost a third of a lookup. */
final class WholeReply {
  private static final int MOST_HEAD_BYTES = 256;
  private static final String SUCCESS = "HTTP/1.1 200 ";
  private static final String END_OF_HEAD = "\r\n\r\n";

  private WholeReply() {}

  /** The body, if these bytes are exactly one successful reply as Meridian writes it. */
  static byte @Nullable [] body(ByteBuf bytes) {
    int length = bytes.readableBytes();
    String head =
        bytes.toString(bytes.readerIndex(), Math.min(length, MOST_HEAD_BYTES), ISO_8859_1);
    int end = head.indexOf(END_OF_HEAD);
    int bodyBytes = length - end - END_OF_HEAD.length();
    int header = head.indexOf("\r\ncontent-length: " + bodyBytes + "\r\n");
    return head.startsWith(SUCCESS) && header >= 0 && header < end
        ? ByteBufUtil.getBytes(bytes, bytes.writerIndex() - bodyBytes, bodyBytes)
        : null;
  }
}
