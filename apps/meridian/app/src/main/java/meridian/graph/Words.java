package meridian.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;

/** Reads lines of blank-separated words without making strings: a graph has 10^8 of them. */
final class Words {
  private static final int MAX_LINE_BYTES = 1 << 20;

  private final InputStream in;
  private final String source;
  private final byte[] buffer = new byte[MAX_LINE_BYTES];
  private int filled;
  private int at;
  private int lineEnd = -1;
  private long line;
  private boolean exhausted;

  Words(InputStream in, String source) {
    this.in = in;
    this.source = source;
  }

  /** Moves to the next line that is not blank, if there is one. */
  boolean nextLine() throws IOException {
    do {
      at = lineEnd + 1;
      boolean first = ++line == 1;
      boolean afterReturn = lineEnd >= 0 && lineEnd < filled && buffer[lineEnd] == '\r';
      if (!findLineEnd()) {
        return false;
      }
      // The LF of a CR LF looks like an empty line, and is not counted as one.
      if (afterReturn && at == lineEnd && buffer[at] == '\n') {
        line--;
      }
      if (first && new String(buffer, 0, 3, UTF_8).equals("\uFEFF")) {
        at = 3;
      }
    } while (!hasWord());
    return true;
  }

  private boolean findLineEnd() throws IOException {
    int end = at;
    while (true) {
      while (end < filled && !isLineEnd(buffer[end])) {
        end++;
      }
      if (end < filled || exhausted) {
        lineEnd = end;
        return at < filled;
      }
      if (filled - at == buffer.length) {
        throw error("the line is longer than 1 MiB; this is not a DIMACS text file");
      }
      System.arraycopy(buffer, at, buffer, 0, filled - at);
      filled -= at;
      end = filled;
      at = 0;
      filled += in.readNBytes(buffer, filled, buffer.length - filled);
      exhausted = filled < buffer.length;
    }
  }

  boolean hasWord() {
    while (at < lineEnd && isBlank(buffer[at])) {
      at++;
    }
    return at < lineEnd;
  }

  /** The letter that says what kind of line this is, in lower case. Any comment gives 'c'. */
  char kind() {
    int letter = Character.toLowerCase(buffer[at] & 0xff);
    if (letter == 'c' || letter == '#') {
      return 'c';
    }
    if (at + 1 < lineEnd && !isBlank(buffer[at + 1])) {
      return '?';
    }
    at++;
    return (char) letter;
  }

  String word() {
    int start = hasWord() ? at : lineEnd;
    while (at < lineEnd && !isBlank(buffer[at])) {
      at++;
    }
    return printable(start, at);
  }

  long number(String what, long least, long most) {
    if (!hasWord()) {
      throw error("the " + what + " is missing");
    }
    int start = at;
    long value = 0;
    while (at < lineEnd && at - start < 18 && buffer[at] >= '0' && buffer[at] <= '9') {
      value = value * 10 + (buffer[at++] - '0');
    }
    if ((at == lineEnd || isBlank(buffer[at])) && value >= least && value <= most) {
      return value;
    }
    at = start;
    try {
      return Numbers.whole(word(), what, least, most);
    } catch (BadInputException e) {
      throw error(e.reason());
    }
  }

  void endLine() {
    if (hasWord()) {
      throw error("unexpected \"" + word() + "\" at the end of the line");
    }
  }

  BadInputException unknownLine(String expected) {
    int start = at;
    while (start > 0 && !isLineEnd(buffer[start - 1])) {
      start--;
    }
    String found = new String(buffer, start, lineEnd - start, UTF_8);
    if (found.indexOf(0) >= 0) {
      return error(
          "this is not UTF-8 text; unpack it unless it is gzipped, or if it is a map, name it *.pbf");
    }
    if (found.startsWith("<?xml")) {
      return error("this is XML; if it is a map, name it *.osm");
    }
    return error("expected " + expected + ", but found \"" + Numbers.shown(found) + "\"");
  }

  long line() {
    return line;
  }

  BadInputException error(String cause) {
    return new BadInputException(source, line, cause);
  }

  private String printable(int from, int to) {
    return Numbers.shown(new String(buffer, from, to - from, UTF_8));
  }

  private static boolean isBlank(byte b) {
    return b == ' ' || b == '\t';
  }

  /** The first test alone settles nearly every byte. */
  private static boolean isLineEnd(byte b) {
    return b <= '\r' && (b == '\n' || b == '\r');
  }
}
