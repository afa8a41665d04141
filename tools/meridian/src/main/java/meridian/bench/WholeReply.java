package meridian.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the usual reply without parsing its headers. */
final class WholeReply {
  private static final int MOST_HEAD_BYTES = 256;
  private static final String SUCCESS = "HTTP/1.1 200 ";
  private static final String END_OF_HEAD = "\r\n\r\n";

  private WholeReply() {}

  /** The body, if these bytes are exactly one successful reply as Meridian writes it. */
  static byte @Nullable [] body(byte[] bytes) {
    int length = bytes.length;
    String head = new String(bytes, 0, Math.min(length, MOST_HEAD_BYTES), ISO_8859_1);
    int end = head.indexOf(END_OF_HEAD);
    int bodyBytes = length - end - END_OF_HEAD.length();
    int header = head.indexOf("\r\ncontent-length: " + bodyBytes + "\r\n");
    return head.startsWith(SUCCESS) && header >= 0 && header < end
        ? Arrays.copyOfRange(bytes, length - bodyBytes, length)
        : null;
  }
}
