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
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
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

  private static final int SNIFFED_LINES = 100;

  private static final Pattern DECIMAL_COMMA = Pattern.compile("\\d+,\\d+");

  private final List<List<String>> spellings;
  private final List<String> columns;
  private final List<Integer> idColumns;
  private final boolean extrasAllowed;
  private final Consumer<String> ignored;
  private char separator;
  private int[] places;
  private int width;
  private boolean headed;
  private boolean extras;
  private int usedCells;
  private long rowsRead;
  private String optionalColumn = "";
  private int optionalPlace = -1;
  private String optionalValue = "";

  /**
   * A reader for one table.
   *
   * @param spellings the names that each column may have, the usual one first
   * @param idColumns those that hold a vertex id, by which a row is told from other text
   * @param ignored told of each other name in the header
   */
  Csv(
      List<List<String>> spellings,
      List<Integer> idColumns,
      boolean extrasAllowed,
      Consumer<String> ignored) {
    this.idColumns = idColumns;
    this.spellings = spellings;
    this.columns = spellings.stream().map(List::getFirst).toList();
    this.extrasAllowed = extrasAllowed;
    this.ignored = ignored;
    places = IntStream.range(0, columns.size()).toArray();
    width = columns.size();
  }

  /** Whether the row being handed over has further columns, with no header to say what they are. */
  boolean hasUnnamedExtras() {
    return extras && !headed;
  }

  /** The cells of the row being handed over, up to the last that is not empty. */
  int usedCells() {
    return usedCells;
  }

  /** Also reads a column that only a header can bring in. */
  Csv withOptional(String column) {
    optionalColumn = column;
    return this;
  }

  /** That column of the row being handed over, or nothing. */
  String optionalValue() {
    return optionalValue;
  }

  /** Hands over each row as soon as its line has come. */
  void read(InputStream bytes, String source, Rows rows) {
    try (var lines = new CsvLines(decoded(bytes), this::isRowOrHeader)) {
      try {
        read(lines, rows);
      } catch (BadInputException | CsvParseException e) {
        throw new BadInputException(source, lines.recordStart(), reason(e));
      }
    } catch (UncheckedIOException e) {
      throw InputFiles.unreadable(source, new IOException(e.getCause()));
    } catch (IOException e) {
      throw InputFiles.unreadable(source, e);
    }
  }

  private void read(CsvLines lines, Rows rows) throws IOException {
    separator = separator(lines);
    CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .fieldSeparator(separator)
            .skipEmptyLines(false)
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(true)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(lines);
    List<String> plain = new ArrayList<>();
    for (CsvRecord record : reader) {
      List<String> fields = stripped(record.getFields());
      try {
        accept(fields, lines.recordStart(), rows);
      } catch (BadInputException e) {
        throw hasBegun() || fields.stream().anyMatch(Csv::isId)
            ? e
            : new BadInputException(
                "%s; only the header %s may come before the rows"
                    .formatted(e.reason(), String.join(",", columns)));
      }
      lines.endRecord();
      while (hasBegun() && lines.takePlain(separator, plain)) {
        accept(plain, lines.recordStart(), rows);
        lines.endRecord();
      }
    }
  }

  /** The parser wraps whatever is thrown while it reads. */
  private static String reason(RuntimeException e) {
    Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
    return cause instanceof BadInputException bad
        ? bad.reason()
        : "not a CSV table: " + cause.getMessage();
  }

  private static Reader decoded(InputStream bytes) throws IOException {
    var in =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(UTF_8, UTF_16LE, UTF_16BE, UTF_32LE, UTF_32BE)
            .get();
    String charset = Objects.requireNonNullElse(in.getBOM(), UTF_8).getCharsetName();
    return new InputStreamReader(in, Charset.forName(charset));
  }

  /**
   * The one with which the first line is a row or a header, since a name or a number may hold the
   * others. It reads no further than the first record, as a feed may pause.
   */
  private char separator(CsvLines lines) throws IOException {
    long quotes = 0;
    for (int i = 0; i < SNIFFED_LINES; i++) {
      String line = lines.peek();
      if (line == null) {
        break;
      }
      for (char candidate : CsvLines.SEPARATORS) {
        List<String> cells = stripped(CsvLines.cells(line, candidate));
        if (hasIds(cells) || isHeader(cells)) {
          return candidate;
        }
      }
      quotes += line.chars().filter(character -> character == '"').count();
      if (!line.isBlank() && quotes % 2 == 0) {
        return Collections.max(
            CsvLines.SEPARATORS,
            Comparator.comparingInt(each -> CsvLines.cells(line, each).size()));
      }
    }
    return ',';
  }

  private boolean isRowOrHeader(String line) {
    List<String> cells = stripped(CsvLines.cells(line, separator));
    if (!hasBegun()) {
      // A header may yet put the ids in any columns.
      return isHeader(cells) || cells.stream().filter(Csv::isId).count() >= idColumns.size();
    }
    // A row with one malformed id must be refused, and not pass as part of a note.
    if (cells.size() >= width && idColumns.stream().anyMatch(i -> isId(cells.get(places[i])))) {
      return true;
    }
    // A note that lacks a quote falls into several cells, which push the ids to the right.
    return IntStream.rangeClosed(0, Math.max(0, cells.size() - width))
        .anyMatch(surplus -> hasIds(cells.subList(surplus, cells.size())));
  }

  private boolean hasBegun() {
    return headed || rowsRead > 0;
  }

  private boolean hasIds(List<String> cells) {
    // A wrong separator gives too few cells, which is far cheaper to find than a malformed id.
    return idColumns.stream().allMatch(i -> places[i] < cells.size())
        && idColumns.stream().allMatch(i -> isId(cells.get(places[i])));
  }

  private static boolean isId(String cell) {
    try {
      var _ = Numbers.vertexId(cell);
      return true;
    } catch (BadInputException _) {
      return false;
    }
  }

  private static List<String> stripped(List<String> fields) {
    return fields.stream().map(Csv::stripped).toList();
  }

  /** Text from a web page may be padded with no-break spaces. Those inside it are its own. */
  private static String stripped(String field) {
    String plain = field.replace('\u00a0', ' ');
    int start = plain.length() - plain.stripLeading().length();
    return field.substring(start, start + plain.strip().length());
  }

  private void accept(List<String> fields, long line, Rows rows) {
    int used = fields.size();
    while (used > 0 && fields.get(used - 1).isEmpty()) {
      used--;
    }
    if (used == 0) {
      return;
    }
    if (!hasBegun() && isHeader(fields)) {
      takeHeader(names(fields));
      return;
    }
    extras = used > width;
    usedCells = used;
    if ((extras && !extrasAllowed) || (headed && mayBeSplit(fields))) {
      throw new BadInputException(
          "expected %d columns (%s), but found %d"
              .formatted(width, String.join(",", columns), extras ? used : fields.size()));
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
    optionalValue = optionalPlace >= 0 && optionalPlace < used ? fields.get(optionalPlace) : "";
    rows.accept(Arrays.asList(values), line);
    rowsRead++;
  }

  /**
   * Whether a row's further cells may come of a separator in a note before a known column, or of a
   * decimal comma in the value. What it says is then not what its writer meant.
   */
  private boolean mayBeSplit(List<String> fields) {
    if (fields.size() <= width) return false;
    int[] known =
        IntStream.concat(Arrays.stream(places), IntStream.of(optionalPlace))
            .filter(place -> place >= 0)
            .toArray();
    // Had a note been split, the last column would have been the empty cell.
    boolean endsInValue = Arrays.stream(places).anyMatch(place -> place == width - 1);
    if ((extrasAllowed || !endsInValue)
        && Arrays.stream(known).anyMatch(place -> place >= known.length)) return true;
    // An empty cell too many is mostly a stray separator, and a fraction cannot pass for a time.
    int value = places[places.length - 1];
    return separator == ','
        && extrasAllowed
        && (extras || value + 1 != optionalPlace)
        && DECIMAL_COMMA.matcher(fields.get(value) + "," + fields.get(value + 1)).matches();
  }

  private static List<String> names(List<String> fields) {
    return fields.stream()
        .map(name -> name.toLowerCase(Locale.ROOT).replace(' ', '_').replace('\u00a0', '_'))
        .toList();
  }

  private boolean isHeader(List<String> fields) {
    List<String> names = names(fields);
    return spellings.stream().filter(column -> place(column, names) >= 0).count() >= 2;
  }

  private void takeHeader(List<String> names) {
    int[] found = spellings.stream().mapToInt(column -> place(column, names)).toArray();
    headed = true;
    if (Arrays.stream(found).anyMatch(place -> place < 0)) {
      throw new BadInputException("the header must name the columns " + String.join(",", columns));
    }
    places = found;
    width = names.size();
    optionalPlace = optionalColumn.isEmpty() ? -1 : names.indexOf(optionalColumn);
    IntStream.range(0, width)
        .filter(i -> i != optionalPlace)
        .filter(i -> !names.get(i).isEmpty() && Arrays.stream(found).noneMatch(place -> place == i))
        .mapToObj(names::get)
        .forEach(ignored);
  }

  /** Where the most usual of a column's names is in a header, or -1. */
  private static int place(List<String> column, List<String> names) {
    return column.stream().mapToInt(names::indexOf).filter(i -> i >= 0).findFirst().orElse(-1);
  }
}
