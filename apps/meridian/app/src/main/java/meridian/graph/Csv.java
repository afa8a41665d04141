package meridian.graph;

import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;
import static org.apache.commons.io.ByteOrderMark.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Reads a table with known columns. A header, in any letter case and order, is optional; columns
 * that it names beyond the known ones are ignored.
 */
final class Csv {
  /** Takes one row's known columns, stripped. It reports a bad value without saying where. */
  interface Rows {
    void accept(List<String> values, long line);
  }

  private static final int SNIFFED_CHARACTERS = 4096;
  private static final List<Pattern> SEPARATORS =
      List.of(Pattern.compile("([,;\t])\\h*\\d+\\h*(\\1|$)"), Pattern.compile("[,;\t]"));

  private final List<List<String>> spellings;
  private final List<String> columns;
  private final boolean extrasAllowed;
  private final Consumer<String> ignored;
  private int[] places;
  private int width;
  private boolean headed;
  private boolean extras;
  private long rowsRead;

  /**
   * A reader for one table.
   *
   * @param spellings the names that each column may have, the usual one first
   * @param ignored told of each other name in the header
   */
  Csv(List<List<String>> spellings, boolean extrasAllowed, Consumer<String> ignored) {
    this.spellings = spellings;
    this.columns = spellings.stream().map(List::getFirst).toList();
    this.extrasAllowed = extrasAllowed;
    this.ignored = ignored;
    places = IntStream.range(0, columns.size()).toArray();
    width = columns.size();
  }

  static void read(
      InputStream bytes, String source, List<String> columns, boolean extrasAllowed, Rows rows) {
    new Csv(columns.stream().map(List::of).toList(), extrasAllowed, _ -> {})
        .read(bytes, source, rows);
  }

  /** Whether the row being handed over has further columns, with no header to say what they are. */
  boolean hasUnnamedExtras() {
    return extras && !headed;
  }

  /** Hands over each row as soon as its line has come. */
  void read(InputStream bytes, String source, Rows rows) {
    try (BufferedReader text = decoded(bytes)) {
      char separator = separator(text);
      CsvReader<CsvRecord> reader =
          CsvReader.builder()
              .fieldSeparator(separator)
              .allowUnclosedQuote(false)
              .trimWhitespacesAroundQuotes(true)
              .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
              .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
              .ofCsvRecord(text);
      for (CsvRecord record : reader) {
        try {
          refuseSwallowedRows(record, separator);
          accept(record, rows);
        } catch (BadInputException e) {
          String hint =
              rowsRead > 0
                      || headed
                      || record.getFields().stream().anyMatch(f -> f.strip().matches("\\d+"))
                  ? ""
                  : "; only the header " + String.join(",", columns) + " may come before the rows";
          throw new BadInputException(source, record.getStartingLineNumber(), e.reason() + hint);
        }
      }
    } catch (CsvParseException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new BadInputException(source + ": not a CSV table: " + cause.getMessage());
    } catch (UncheckedIOException e) {
      throw InputFiles.unreadable(source, new IOException(e.getCause()));
    } catch (IOException e) {
      throw InputFiles.unreadable(source, e);
    }
  }

  private static BufferedReader decoded(InputStream bytes) throws IOException {
    var in =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
            .get();
    String charset = Objects.requireNonNullElse(in.getBOM(), UTF_8).getCharsetName();
    return new BufferedReader(new InputStreamReader(in, Charset.forName(charset)));
  }

  /**
   * The one that sets off a number in the first line, since a name may hold the others; or else the
   * first. It reads no further, as a feed may pause.
   */
  private static char separator(BufferedReader text) throws IOException {
    text.mark(SNIFFED_CHARACTERS);
    var line = new StringBuilder();
    boolean quoted = false;
    for (int i = 0, next; i < SNIFFED_CHARACTERS && (next = text.read()) >= 0; i++) {
      if (!line.isEmpty() && (next == '\n' || next == '\r')) {
        break;
      }
      quoted ^= next == '"';
      if (!line.isEmpty() || !Character.isWhitespace(next)) {
        line.append(quoted ? '"' : (char) next);
      }
    }
    text.reset();
    return SEPARATORS.stream()
        .flatMap(pattern -> pattern.matcher(line).results())
        .map(found -> found.group().charAt(0))
        .findFirst()
        .orElse(',');
  }

  /** Two stray quotes, such as ditto marks, make valid CSV of the rows between them. */
  private static void refuseSwallowedRows(CsvRecord record, char separator) {
    for (int i = 0; i < record.getFieldCount(); i++) {
      String field = record.getField(i);
      if ((field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)
          && Pattern.compile("%1$c *\\d+ *%1$c".formatted(separator)).matcher(field).find()) {
        throw new BadInputException(
            "a quote on this line takes in the rows after it; close it, or remove it");
      }
    }
  }

  private void accept(CsvRecord record, Rows rows) {
    List<String> fields =
        record.getFields().stream().map(field -> field.replace('\u00a0', ' ').strip()).toList();
    int used = fields.size();
    while (used > 0 && fields.get(used - 1).isEmpty()) {
      used--;
    }
    if (used == 0 || (!headed && rowsRead == 0 && takeHeader(fields))) {
      return;
    }
    extras = used > width;
    if (extras && !extrasAllowed) {
      throw new BadInputException(
          "expected %d columns (%s), but found %d"
              .formatted(width, String.join(",", columns), used));
    }
    if (used == 1 && fields.size() == 1) {
      throw new BadInputException(
          "expected the columns %s, but found \"%s\""
              .formatted(String.join(",", columns), Numbers.shown(fields.getFirst())));
    }
    String[] values = new String[places.length];
    for (int i = 0; i < places.length; i++) {
      values[i] = places[i] < used ? fields.get(places[i]) : "";
    }
    rows.accept(List.of(values), record.getStartingLineNumber());
    rowsRead++;
  }

  private boolean takeHeader(List<String> fields) {
    List<String> names =
        fields.stream().map(name -> name.toLowerCase(Locale.ROOT).replace(' ', '_')).toList();
    int[] found = spellings.stream().mapToInt(column -> place(column, names)).toArray();
    long known = Arrays.stream(found).filter(place -> place >= 0).count();
    if (known < 2) {
      return false;
    }
    headed = true;
    if (known < columns.size()) {
      throw new BadInputException("the header must name the columns " + String.join(",", columns));
    }
    places = found;
    width = names.size();
    IntStream.range(0, width)
        .filter(i -> !names.get(i).isEmpty() && Arrays.stream(found).noneMatch(place -> place == i))
        .mapToObj(names::get)
        .forEach(ignored);
    return true;
  }

  /** Where the most usual of a column's names is in a header, or -1. */
  private static int place(List<String> column, List<String> names) {
    return column.stream().mapToInt(names::indexOf).filter(i -> i >= 0).findFirst().orElse(-1);
  }
}
