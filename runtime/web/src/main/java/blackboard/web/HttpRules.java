package blackboard.web;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What RFC 9110 and RFC 9112 ask of one request or reply, and Netty's codec leaves to us. */
final class HttpRules {
  /** A URL may list some thousands of positions. */
  static final int MAX_URL_BYTES = 128 << 10;

  /** The headers hold all of localhost's cookies. */
  static final int MAX_HEAD_BYTES = 64 << 10;

  private static final Pattern WHOLE_URL = Pattern.compile("(?i)https?://([^/?]*)/?(.*)");
  private static final AsciiString TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

  /** Only a handler's headers can hold what a client has sent, and need checking. */
  private static final DefaultHttpHeadersFactory ANY_HEADERS =
      DefaultHttpHeadersFactory.headersFactory();

  private static final DefaultHttpHeadersFactory OWN_HEADERS = ANY_HEADERS.withValidation(false);

  /** The few content types, as bytes; a string is written one character at a time. */
  private static final Map<String, AsciiString> TYPES = new ConcurrentHashMap<>();

  private record Stamp(long second, AsciiString text) {}

  private static volatile Stamp stamp = new Stamp(0, AsciiString.EMPTY_STRING);

  private HttpRules() {}

  /** Why a request cannot be understood, if so. Nothing after it on its connection can be. */
  static @Nullable HttpError fault(HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      return switch (head.decoderResult().cause()) {
        case TooLongHttpLineException _ -> tooLong(414, "a URL has", MAX_URL_BYTES);
        case TooLongHttpHeaderException _ -> tooLong(431, "the headers have", MAX_HEAD_BYTES);
        case Throwable cause -> malformed(cause);
      };
    }
    HttpHeaders headers = head.headers();
    int hosts = headers.getAll(HttpHeaderNames.HOST).size();
    if (hosts > 1 || (hosts == 0 && !head.protocolVersion().equals(HttpVersion.HTTP_1_0))) {
      return HttpError.badRequest("a request needs exactly one Host header");
    }
    if (hasOtherThan("chunked", headers, HttpHeaderNames.TRANSFER_ENCODING)) {
      return new HttpError(501, "unsupported", "the only Transfer-Encoding taken is chunked");
    }
    if (hasOtherThan("identity", headers, HttpHeaderNames.CONTENT_ENCODING)
        && !GzipBody.isAnnouncedBy(head)) {
      return new HttpError(415, "unsupported", "the only Content-Encoding taken is gzip");
    }
    return null;
  }

  /** No resource has an entity tag, so a request that depends on one must not be carried out. */
  static @Nullable HttpError failedCondition(HttpRequest head) {
    HttpHeaders headers = head.headers();
    boolean dependsOnTag =
        onlyReads(head)
            ? hasOtherThan("*", headers, HttpHeaderNames.IF_MATCH)
            : headers.contains(HttpHeaderNames.IF_MATCH)
                || headers.containsValue(HttpHeaderNames.IF_NONE_MATCH, "*", false);
    return dependsOnTag
        ? new HttpError(
            412,
            "precondition_failed",
            "this server has no entity tags to compare, so it did nothing; send the request without If-Match or If-None-Match")
        : null;
  }

  static boolean onlyReads(HttpRequest head) {
    return head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD);
  }

  static HttpError malformed(Throwable cause) {
    return HttpError.badRequest("the request is not well-formed HTTP: " + cause.getMessage());
  }

  /** A client that expects a proxy sends a whole URL, whose host then counts as the header. */
  static void splitWholeUrl(HttpRequest head) {
    if (head.uri().startsWith("/")) return;
    Matcher url = WHOLE_URL.matcher(head.uri());
    if (url.matches()) {
      head.headers().set(HttpHeaderNames.HOST, url.group(1));
      head.setUri("/" + url.group(2));
    }
  }

  static FullHttpResponse reply(HttpRequest request, Response reply, boolean keepAlive) {
    boolean headOnly = request.method().equals(HttpMethod.HEAD);
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(reply.body()),
            (reply.headers().isEmpty() ? OWN_HEADERS : ANY_HEADERS).newHeaders(),
            EmptyHttpHeaders.INSTANCE);
    HttpHeaders headers =
        response
            .headers()
            .add(
                HttpHeaderNames.CONTENT_TYPE,
                TYPES.computeIfAbsent(reply.contentType(), AsciiString::of))
            .addInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length)
            .add(HttpHeaderNames.DATE, date())
            // Told nothing, a proxy may guess that a read stays true for a while.
            .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
            .add(TYPE_OPTIONS, NO_SNIFF);
    reply.headers().forEach(headers::set);
    if (!keepAlive) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!request.protocolVersion().isKeepAliveDefault()) {
      headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    return response;
  }

  private static boolean hasOtherThan(String value, HttpHeaders headers, AsciiString name) {
    return headers.contains(name)
        && !headers.getAll(name).stream().allMatch(value::equalsIgnoreCase);
  }

  private static HttpError tooLong(int status, String subject, int limit) {
    return new HttpError(status, "too_large", subject + " at most " + limit + " bytes");
  }

  static AsciiString date() {
    long second = System.currentTimeMillis() / 1000;
    Stamp last = stamp;
    if (last.second() != second) {
      String text = DateFormatter.format(Date.from(Instant.ofEpochSecond(second)));
      last = new Stamp(second, new AsciiString(text));
      stamp = last;
    }
    return last.text();
  }
}
