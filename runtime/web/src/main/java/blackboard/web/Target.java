package blackboard.web;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request's path and query. Most queries are a few short pairs that need no decoding. They are
 * only cut up, and searched in order; Netty reads any other.
 */
final class Target {
  /**
   * By default a semicolon would end a value, and parameters after the 1,024th would be dropped.
   */
  private static final QueryStringDecoder.Builder DECODERS =
      QueryStringDecoder.builder().semicolonIsNormalChar(true).maxParams(Integer.MAX_VALUE);

  private static final int MOST_PLAIN_PAIRS = 8;

  /** A request that waits would hold the parts of a long one twice. */
  private static final int LONGEST_PLAIN_TEXT = 1024;

  final String text;
  private final int pathEnd;

  /** Names and values by turns, with no name twice. Null if the query is not that plain. */
  private final String @Nullable [] pairs;

  private volatile @Nullable Map<String, List<String>> parameters;

  Target(String text) {
    this.text = text;
    int query = text.indexOf('?');
    boolean isPlain =
        text.length() <= LONGEST_PLAIN_TEXT
            && text.indexOf('%') < 0
            && text.indexOf('+') < 0
            && text.indexOf('#') < 0;
    if (isPlain) {
      pathEnd = query < 0 ? text.length() : query;
      pairs = cut(text, pathEnd + 1);
    } else {
      pathEnd = DECODERS.build(text).rawPath().length();
      pairs = null;
    }
  }

  private static String @Nullable [] cut(String text, int first) {
    var pairs = new String[2 * MOST_PLAIN_PAIRS];
    int count = 0;
    for (int start = first, end; start < text.length(); start = end + 1) {
      end = text.indexOf('&', start);
      if (end < 0) end = text.length();
      int equals = text.indexOf('=', start, end);
      if (equals <= start || count == pairs.length) return null;
      String name = text.substring(start, equals);
      if (valueIn(pairs, count, name) != null) return null;
      pairs[count++] = name;
      pairs[count++] = text.substring(equals + 1, end);
    }
    return Arrays.copyOf(pairs, count);
  }

  private static @Nullable String valueIn(String[] pairs, int count, String name) {
    for (int i = 0; i < count; i += 2) {
      if (pairs[i].equals(name)) return pairs[i + 1];
    }
    return null;
  }

  String path() {
    return text.substring(0, pathEnd);
  }

  /** In the order in which they were sent. */
  Map<String, List<String>> parameters() {
    Map<String, List<String>> known = parameters;
    if (known == null) {
      try {
        known = DECODERS.build(text).parameters();
      } catch (IllegalArgumentException e) {
        throw HttpError.badRequest("the query is not well formed: " + e.getMessage());
      }
      parameters = known;
    }
    return known;
  }

  /** Refuses a parameter that is given twice. */
  @Nullable String value(String name) {
    if (pairs != null) return valueIn(pairs, pairs.length, name);
    List<String> values = parameters().get(name);
    if (values != null && values.size() > 1) {
      throw HttpError.badRequest("give " + name + " only once");
    }
    return values == null ? null : values.getFirst();
  }

  /** Shows each parameter's name, and then refuses it if it is given twice. */
  void forEachName(Consumer<String> check) {
    if (pairs != null) {
      for (int i = 0; i < pairs.length; i += 2) check.accept(pairs[i]);
      return;
    }
    for (String name : parameters().keySet()) {
      check.accept(name);
      var _ = value(name);
    }
  }
}
