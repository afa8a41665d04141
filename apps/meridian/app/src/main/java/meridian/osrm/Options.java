package meridian.osrm;

import blackboard.web.HttpCall;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import meridian.graph.Numbers;

/** A request's options. One that is empty counts as left out, as clients mean it. */
record Options(HttpCall call) {
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d++)([eE][-+]?\\d++)?");
  private static final Pattern WHOLE = Pattern.compile("\\d{1,9}");

  Optional<String> text(String name) {
    return call.query(name).filter(value -> !value.isEmpty());
  }

  /** The first of the choices is the default. */
  String choice(String name, String... choices) {
    return oneOf(text(name).orElse(choices[0]), name, List.of(choices));
  }

  boolean flag(String name, boolean usual) {
    return Boolean.parseBoolean(choice(name, Boolean.toString(usual), Boolean.toString(!usual)));
  }

  /** An option with an element for each coordinate, any of which may be empty. */
  List<String> each(String name, int count) {
    List<String> elements =
        text(name).map(Options::elements).orElse(Collections.nCopies(count, ""));
    if (elements.size() != count) {
      throw Refusal.INVALID_OPTIONS.because(
          "%s has %d elements for %d coordinates".formatted(name, elements.size(), count));
    }
    return elements;
  }

  /** An option that lists some of the coordinates, and by default all. */
  int[] indexes(String name, int count) {
    String list = text(name).orElse("all");
    if (list.equals("all")) {
      return IntStream.range(0, count).toArray();
    }
    int[] indexes = elements(list).stream().mapToInt(index -> whole(index, name)).toArray();
    if (Arrays.stream(indexes).anyMatch(index -> index >= count)) {
      throw Refusal.INVALID_OPTIONS.because(
          "%s may only name the coordinates from 0 to %d".formatted(name, count - 1));
    }
    return indexes;
  }

  static List<String> elements(String list) {
    return List.of(list.split(";", -1));
  }

  static String oneOf(String text, String name, List<String> choices) {
    if (!choices.contains(text)) {
      throw malformed(name, "one of " + String.join(", ", choices), text);
    }
    return text;
  }

  static double decimal(String text, String name) {
    if (!DECIMAL.matcher(text).matches()) {
      throw malformed(name, "a number", text);
    }
    return Double.parseDouble(text);
  }

  static int whole(String text, String name) {
    if (!WHOLE.matcher(text).matches()) {
      throw malformed(name, "a whole number", text);
    }
    return Integer.parseInt(text);
  }

  /** Two numbers with a comma between them. */
  static double[] pair(String text, String name) {
    int comma = text.indexOf(',');
    if (comma < 0) {
      throw malformed(name, "two numbers with a comma between them", text);
    }
    return new double[] {
      decimal(text.substring(0, comma), name), decimal(text.substring(comma + 1), name)
    };
  }

  private static RuntimeException malformed(String name, String wanted, String text) {
    return Refusal.INVALID_QUERY.because(
        "%s needs %s, not '%s'".formatted(name, wanted, Numbers.shown(text)));
  }
}
