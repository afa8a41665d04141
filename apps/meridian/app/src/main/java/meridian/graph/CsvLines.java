package meridian.graph;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a CSV parser its text a line at a time, so that a quote cannot take in rows unseen. A note
 * may have several lines, but two lines that each read as a row are never one record. That is
 * judged as each line comes, since a feed may never close its quote.
 */
final class CsvLines extends Reader {
  /** A name holds a comma more often than a semicolon, and a tab may only pad a column. */
  static final List<Character> SEPARATORS = List.of(';', ',', '\t');

  private static final Map<Character, Pattern> CELLS =
      SEPARATORS.stream().collect(Collectors.toMap(separator -> separator, CsvLines::cell));

  private static final int LONGEST_LINE = 16 << 20;
  private static final int MOST_CELLS = 1 << 14;

  private final Reader text;
  private final Predicate<String> isRow;
  private final char[] buffer = new char[8192];
  private int used;
  private int filled;
  private boolean afterReturn;

  private final Queue<String> peeked = new ArrayDeque<>();
  private String line = "";
  private int given;
  private long linesGiven;
  private long recordStart = 1;
  private int rowsInRecord;

  CsvLines(Reader text, Predicate<String> isRow) {
    this.text = text;
    this.isRow = isRow;
  }

  /** A line's cells if it stood alone. A quote that does not close on it hides no separator. */
  static List<String> cells(String line, char separator) {
    if (line.indexOf('"') < 0) {
      return split(line, separator);
    }
    return Objects.requireNonNull(CELLS.get(separator))
        .matcher(line)
        .results()
        .limit(MOST_CELLS)
        .map(cell -> Objects.requireNonNullElse(cell.group("quoted"), "") + cell.group("rest"))
        .toList();
  }

  /** Every request's first line is split, and the pattern would cost as much as fifty rows. */
  private static List<String> split(String line, char separator) {
    List<String> cells = new ArrayList<>();
    for (int start = 0; start < line.length() && cells.size() < MOST_CELLS; ) {
      int found = line.indexOf(separator, start);
      int end = found < 0 ? line.length() : found;
      cells.add(line.substring(start, end));
      start = end + 1;
    }
    return cells;
  }

  private static Pattern cell(char separator) {
    String quoted = "\"(?<quoted>(?:[^\"]++|\"\")*+)\"(?= *+(?:[,;\t\n]|\\z))";
    return Pattern.compile(
        "(?!\\z)[\\s&&[^%1$c]]*+(?:%2$s|\"?)(?<rest>[^%1$c]*+)(?:%1$c|\\z)"
            .formatted(separator, quoted));
  }

  /** One more line, which the parser will still get; null at the end. */
  @Nullable String peek() throws IOException {
    String next = nextLine();
    if (next != null) {
      peeked.add(next);
    }
    return next;
  }

  /** The number of the line on which the parser's present record starts. */
  long recordStart() {
    return recordStart;
  }

  /** To be called after every record, even an empty one. */
  void endRecord() {
    recordStart = linesGiven + 1;
    rowsInRecord = 0;
  }

  /**
   * Between records, takes the next line past the parser if it is all here and plain: printable
   * ASCII, with no quote and no space. That is several times quicker (journal/dumps.md).
   *
   * @return whether it has put that line's cells into the list
   */
  boolean takePlain(char separator, List<String> cells) {
    cells.clear();
    if (!peeked.isEmpty() || given < line.length()) {
      return false;
    }
    int start = afterReturn && used < filled && buffer[used] == '\n' ? used + 1 : used;
    for (int at = start; at < filled; at++) {
      char character = buffer[at];
      boolean endsLine = character == '\n' || character == '\r';
      if (endsLine || character == separator) {
        cells.add(new String(buffer, start, at - start));
        start = at + 1;
      } else if (character <= '"' || character > '~') {
        return false;
      }
      if (endsLine) {
        used = start;
        afterReturn = character == '\r';
        linesGiven++;
        return true;
      }
    }
    return false;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (given == line.length()) {
      String next = peeked.isEmpty() ? nextLine() : peeked.remove();
      if (next == null) {
        return -1;
      }
      // Only a record of several lines is judged.
      if (linesGiven == recordStart) {
        count(line);
      }
      if (linesGiven >= recordStart) {
        count(next);
      }
      line = next;
      given = 0;
      linesGiven++;
    }
    int count = Math.min(length, line.length() - given);
    line.getChars(given, given + count, into, offset);
    given += count;
    return count;
  }

  private void count(String partOfRecord) {
    if (isRow.test(partOfRecord) && ++rowsInRecord > 1) {
      throw new BadInputException(
          "a quote on this line takes in the rows after it; close it, or remove it");
    }
  }

  /** It ends in a line feed, so that the parser does not wait to see what follows a return. */
  private @Nullable String nextLine() throws IOException {
    var next = new StringBuilder();
    while (used < filled || fill()) {
      char character = buffer[used++];
      boolean endedAlready = afterReturn && character == '\n';
      afterReturn = character == '\r';
      if (character != '\n' && character != '\r') {
        next.append(character);
      } else if (!endedAlready) {
        return next.append('\n').toString();
      }
      if (next.length() > LONGEST_LINE) {
        throw new BadInputException("a line may have at most " + LONGEST_LINE + " characters");
      }
    }
    return next.isEmpty() ? null : next.toString();
  }

  private boolean fill() throws IOException {
    used = 0;
    filled = text.read(buffer);
    return filled > 0;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
