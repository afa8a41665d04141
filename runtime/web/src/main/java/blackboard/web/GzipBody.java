package blackboard.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Unpacks one request's body, within the limits of a plain one, before its handler sees any. */
final class GzipBody {
  /**
   * The JDK takes a damaged header of a later member for the end of the stream. So this is packed
   * behind each body, and it comes out only if all before it was sound.
   */
  private static final byte[] END = UUID.randomUUID().toString().getBytes(UTF_8);

  private static final int STEP_BYTES = 64 << 10;

  /** The JDK's reader calls itself after each member, so many empty ones overflow its stack. */
  private static final class Members extends GZIPInputStream {
    private boolean isReading;

    Members(byte[] packed) throws IOException {
      super(new ByteArrayInputStream(packed), STEP_BYTES);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (isReading || length == 0) return 0;
      isReading = true;
      try {
        int count = 0;
        while (count == 0) count = super.read(into, offset, length);
        return count;
      } finally {
        isReading = false;
      }
    }
  }

  private final int maxBytes;
  private final AtomicLong room;
  private long heldBytes;

  /** It takes its bytes from the room that all bodies share, until its request has a reply. */
  GzipBody(int maxBytes, AtomicLong room) {
    this.maxBytes = maxBytes;
    this.room = room;
  }

  static boolean isAnnouncedBy(HttpRequest head) {
    List<String> codings = head.headers().getAll(HttpHeaderNames.CONTENT_ENCODING);
    return codings.size() == 1
        && (codings.getFirst().equalsIgnoreCase("gzip")
            || codings.getFirst().equalsIgnoreCase("x-gzip"));
  }

  /** It unpacks on another thread, since a large body would hold up the connection's neighbours. */
  CompletableFuture<Response> answer(
      byte[] packed, Executor thread, Function<byte[], CompletableFuture<Response>> handler) {
    return CompletableFuture.supplyAsync(() -> unpack(packed), Thread::startVirtualThread)
        .thenComposeAsync(handler, thread)
        .whenComplete((_, _) -> room.addAndGet(heldBytes));
  }

  private byte[] unpack(byte[] packed) {
    if (packed.length == 0) throw damaged();
    var plain = new ByteArrayOutputStream();
    try (var in = new Members(withEnd(packed))) {
      for (byte[] step = in.readNBytes(STEP_BYTES);
          step.length > 0;
          step = in.readNBytes(STEP_BYTES)) {
        hold(step.length);
        plain.writeBytes(step);
      }
    } catch (IOException _) {
      throw damaged();
    }
    byte[] all = plain.toByteArray();
    int length = all.length - END.length;
    if (length < 0 || !Arrays.equals(all, length, all.length, END, 0, END.length)) throw damaged();
    return Arrays.copyOf(all, length);
  }

  private static byte[] withEnd(byte[] packed) throws IOException {
    var both = new ByteArrayOutputStream();
    both.writeBytes(packed);
    try (var member = new GZIPOutputStream(both)) {
      member.write(END);
    }
    return both.toByteArray();
  }

  private void hold(int bytes) {
    heldBytes += bytes;
    boolean fits = room.addAndGet(-bytes) >= 0;
    if (heldBytes - END.length > maxBytes) {
      throw HttpError.tooLarge(
          "a body has at most " + maxBytes + " bytes once it is unpacked; send it in parts");
    }
    if (!fits) throw HttpError.busy("too many writes are in progress; retry soon");
  }

  private static HttpError damaged() {
    return HttpError.badRequest(
        "the body is cut short, damaged or not in gzip, as its Content-Encoding says");
  }
}
