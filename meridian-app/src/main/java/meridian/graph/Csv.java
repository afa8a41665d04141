package meridian.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Reads a table with known columns. A header, in any letter case and order, is optional; columns
 * that it names beyond the known ones are ignored.
 */
final class Csv {
  /** Takes one row's known columns, stripped. It reports a bad value without saying where. */
  interface Rows {
    void accept(List<String> values, long line);
  }

  private static final int SNIFFED_BYTES = 4096;

  private final List<String> columns;
  private final boolean extrasAllowed;
  private int[] places;
  private int width;
  private boolean headed;
  private long rowsRead;

  private Csv(List<String> columns, boolean extrasAllowed) {
    this.columns = columns;
    this.extrasAllowed = extrasAllowed;
    places = IntStream.range(0, columns.size()).toArray();
    width = columns.size();
  }

  static void read(
      InputStream bytes, String source, List<String> columns, boolean extrasAllowed, Rows rows) {
    var table = new Csv(columns, extrasAllowed);
    var in = new BufferedInputStream(bytes);
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .fieldSeparator(separator(in))
            .detectBomHeader(true)
            .trimWhitespacesAroundQuotes(true)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(in)) {
      for (CsvRecord record : reader) {
        try {
          table.accept(record, rows);
        } catch (BadInputException e) {
          String hint =
              table.rowsRead > 0
                      || table.headed
                      || record.getFields().stream().anyMatch(f -> f.strip().matches("\\d+"))
                  ? ""
                  : "; only the header " + String.join(",", columns) + " may come before the rows";
          throw new BadInputException(source, record.getStartingLineNumber(), e.reason() + hint);
        }
      }
    } catch (CsvParseException e) {
      throw new BadInputException(source + ": not a CSV table: " + e.getMessage());
    } catch (UncheckedIOException e) {
      throw InputFiles.unreadable(source, new IOException(e.getCause()));
    } catch (IOException e) {
      throw InputFiles.unreadable(source, e);
    }
  }

  /** Whichever of comma, semicolon and tab comes first. */
  private static char separator(InputStream in) throws IOException {
    in.mark(SNIFFED_BYTES);
    String start = new String(in.readNBytes(SNIFFED_BYTES), UTF_8);
    in.reset();
    return (char) start.strip().chars().filter(c -> ",;\t".indexOf(c) >= 0).findFirst().orElse(',');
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
    if (used > width && !extrasAllowed) {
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
    long known = columns.stream().filter(names::contains).count();
    if (known < 2) {
      return false;
    }
    headed = true;
    if (known < columns.size()) {
      throw new BadInputException("the header must name the columns " + String.join(",", columns));
    }
    places = columns.stream().mapToInt(names::indexOf).toArray();
    width = names.size();
    return true;
  }
}
