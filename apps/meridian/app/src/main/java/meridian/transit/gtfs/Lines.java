package meridian.transit.gtfs;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import meridian.graph.BadInputException;
import org.jspecify.annotations.Nullable;

/**
 * A table's values, line by line. A line is first cut into pieces at every comma, and its quotes
 * are read afterwards, so that a stray one cannot swallow the lines after it.
 */
final class Lines {
  /** Unicode never assigns it. */
  private static final char NO_QUOTE = '\uffff';

  private static final int MOST_LINE_BREAKS = 200;

  private final CsvReader.CsvReaderBuilder quoted =
      CsvReader.builder().trimWhitespacesAroundQuotes(true);
  private final Iterator<CsvRecord> source;
  private final List<CsvRecord> ahead = new ArrayList<>();
  private final ObjLongConsumer<String> remarks;
  private long number;
  private int width;

  /** The fewest values of any row so far, since some feeds leave out the last empty ones. */
  private int fewest = Integer.MAX_VALUE;

  Lines(InputStream bytes, ObjLongConsumer<String> remarks) {
    this.remarks = remarks;
    source =
        CsvReader.builder()
            .detectBomHeader(true)
            .quoteCharacter(NO_QUOTE)
            .skipEmptyLines(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(bytes)
            .iterator();
  }

  /** The line on which the last row began. */
  long number() {
    return number;
  }

  /** The next row that is not blank. The first is the header. */
  @Nullable List<String> next() {
    while (has(0)) {
      CsvRecord line = ahead.removeFirst();
      number = line.getStartingLineNumber();
      List<String> values = values(line.getFields());
      if (values.stream().allMatch(String::isBlank)) continue;
      if (width == 0) width = values.size();
      fewest = Math.min(fewest, values.size());
      return values;
    }
    return null;
  }

  private boolean has(int place) {
    if (place == ahead.size() && source.hasNext()) ahead.add(source.next());
    return place < ahead.size();
  }

  private List<String> values(List<String> pieces) {
    List<String> values = unwrapped(pieces);
    if (values != null) return values;
    if (pieces.stream().noneMatch(Lines::opens)) return pieces;
    try {
      values = closed(String.join(",", pieces));
      if (values == null) values = withLineBreaks(pieces);
    } catch (CsvParseException _) {
      values = null;
    }
    if (values == null) values = withStrayQuotes(pieces);
    if (values != null) return values;
    throw new BadInputException(
        "a quote is not closed, or it is in doubt where; close it on this line, and double each"
            + " quote inside a value");
  }

  /**
   * Null unless each piece has no quote, or only one at each end. Many feeds quote every value so,
   * and starting a parser for each of their lines would triple the time.
   */
  private static @Nullable List<String> unwrapped(List<String> pieces) {
    List<String> values = new ArrayList<>(pieces.size());
    for (String piece : pieces) {
      int quote = piece.indexOf('"');
      if (quote > 0 || (quote == 0 && piece.indexOf('"', 1) != piece.length() - 1)) return null;
      values.add(quote < 0 ? piece : piece.substring(1, piece.length() - 1));
    }
    return values;
  }

  /** Null if a quote is open at the end, which then takes in the line break. */
  private @Nullable List<String> closed(String text) {
    List<String> values = quoted.ofSingleCsvRecord(text + "\n").getFields();
    boolean isOpen = values.getLast().endsWith("\n") && !text.stripTrailing().endsWith("\n\"");
    return isOpen ? null : values;
  }

  /** GTFS forbids them, but descriptions have them. Lines that could be rows are never joined. */
  private @Nullable List<String> withLineBreaks(List<String> first) {
    var text = new StringBuilder(String.join(",", first));
    // A row that has begun, and lacks several values, has not merely lost a comma.
    boolean awaitsRest = first.size() > 1 && first.size() < fewest - 1;
    for (int i = 0; width > 0 && i < MOST_LINE_BREAKS && has(i); i++) {
      List<String> pieces = ahead.get(i).getFields();
      if (pieces.size() >= fewest && !awaitsRest) return null;
      awaitsRest &= pieces.size() == 1;
      List<String> values = closed(text.append('\n').append(String.join(",", pieces)).toString());
      if (values != null) {
        if (values.size() < fewest) return null;
        ahead.subList(0, i + 1).clear();
        remarks.accept("a value in quotes goes on over the next line", number);
        return values;
      }
    }
    return null;
  }

  /** Quotes that are not doubled are text, unless that leaves the columns in doubt. */
  private @Nullable List<String> withStrayQuotes(List<String> pieces) {
    List<String> values = new ArrayList<>();
    for (int first = 0; first < pieces.size(); ) {
      int end = opens(pieces.get(first)) ? endOfValue(pieces, first) : first + 1;
      String value = String.join(",", pieces.subList(first, end)).strip();
      if (opens(value) && quotes(value) == 1) return null;
      values.add(
          opens(value) && value.endsWith("\"") ? value.substring(1, value.length() - 1) : value);
      first = end;
    }
    if (values.size() != width && values.size() != pieces.size()) return null;
    remarks.accept("quotes that are not doubled are taken as text", number);
    return values;
  }

  /** After the piece that ends with the matching quote, or else after the first. */
  private static int endOfValue(List<String> pieces, int first) {
    long count = 0;
    for (int i = first; i < pieces.size() && (i == first || !opens(pieces.get(i))); i++) {
      count += quotes(pieces.get(i));
      if (count % 2 == 0 && pieces.get(i).stripTrailing().endsWith("\"")) return i + 1;
    }
    return first + 1;
  }

  private static boolean opens(String piece) {
    return piece.stripLeading().startsWith("\"");
  }

  private static long quotes(String text) {
    return text.chars().filter(it -> it == '"').count();
  }
}
