package blackboard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;

/** Most replies differ only in their body and its length, so their head is made once a second. */
final class PlainReplies {
  private record Head(AsciiString date, byte[] bytes) {}

  private static volatile Head head = new Head(AsciiString.EMPTY_STRING, new byte[0]);

  private PlainReplies() {}

  static boolean isPlain(HttpRequest request, Response reply) {
    return reply.status() == 200
        && request.method().equals(HttpMethod.GET)
        && request.protocolVersion().equals(HttpVersion.HTTP_1_1)
        && reply.headers().isEmpty()
        && reply.contentType().equals(Response.JSON);
  }

  /** All the bytes of a plain reply that is whole, and leaves its connection open. */
  static ByteBuf encode(HttpRequest request, Response reply, ByteBufAllocator buffers) {
    Head known = head;
    AsciiString date = HttpRules.date();
    if (!known.date.equals(date)) {
      known = new Head(date, upToLength(HttpRules.reply(request, reply, true)));
      head = known;
    }
    byte[] length = (reply.body().length + "\r\n\r\n").getBytes(ISO_8859_1);
    return buffers
        .ioBuffer(known.bytes.length + length.length + reply.body().length)
        .writeBytes(known.bytes)
        .writeBytes(length)
        .writeBytes(reply.body());
  }

  private static byte[] upToLength(HttpResponse model) {
    var text = new StringBuilder(model.protocolVersion() + " " + model.status() + "\r\n");
    for (var header : model.headers().remove(HttpHeaderNames.CONTENT_LENGTH)) {
      text.append(header.getKey()).append(": ").append(header.getValue()).append("\r\n");
    }
    return text.append(HttpHeaderNames.CONTENT_LENGTH).append(": ").toString().getBytes(ISO_8859_1);
  }
}
