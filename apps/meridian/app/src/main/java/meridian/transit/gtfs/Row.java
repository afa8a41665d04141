package meridian.transit.gtfs;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.CRC32;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;
import meridian.transit.ServiceDays;

/** One line of a feed's table. A column that the line or the table lacks is empty. */
record Row(Map<String, Integer> header, List<String> cells, String file, long line) {
  /** The same for lines with the same values. A feed has too many lines to keep them. */
  long fingerprint() {
    String text = String.join("\n", cells.stream().map(String::strip).toList()).stripTrailing();
    var checksum = new CRC32();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    return (long) text.hashCode() << Integer.SIZE | checksum.getValue();
  }

  private boolean isBlankFrom(int first) {
    for (int i = first; i < cells.size(); i++) {
      if (!cells.get(i).isBlank()) return false;
    }
    return true;
  }

  /** Takes this line as the header. */
  void nameColumns(List<String> required) {
    for (int i = 0; i < cells.size(); i++) {
      String name = cells.get(i).strip().toLowerCase(Locale.ROOT);
      if (header.putIfAbsent(name.isEmpty() ? " " + i : name, i) != null) {
        throw new BadInputException("the header has " + name + " twice");
      }
    }
    for (String column : required) {
      if (!header.containsKey(column)) {
        throw new BadInputException(
            "the header lacks %s; it must name the columns, with commas between them"
                .formatted(column));
      }
    }
  }

  /** A stray comma would move the later values to the wrong columns. */
  void requireFit() {
    if (!isBlankFrom(header.size())) {
      throw new BadInputException(
          "it has %d values, and the header has %d; put a value with a comma in quotes"
              .formatted(cells.size(), header.size()));
    }
  }

  String text(String column) {
    Integer place = header.get(column);
    return place == null || place >= cells.size() ? "" : cells.get(place).strip();
  }

  boolean has(String column) {
    return !text(column).isEmpty();
  }

  String required(String column) {
    String text = text(column);
    if (text.isEmpty()) throw new BadInputException(column + " is empty");
    if (text.indexOf('\ufffd') >= 0) {
      throw new BadInputException(column + " is not UTF-8 text; save the file as UTF-8");
    }
    return text;
  }

  int number(String column, int least, int most) {
    return (int) Numbers.whole(required(column), column, least, most);
  }

  int numberOr(int absent, String column, int most) {
    return has(column) ? number(column, 0, most) : absent;
  }

  int millionths(String column, int mostDegrees) {
    return (int)
        Math.round(Numbers.decimal(required(column), column, -mostDegrees, mostDegrees) * 1e6);
  }

  int day(String column) {
    return ServiceDays.parseDay(required(column), column);
  }

  int time(String column) {
    return ServiceDays.parseTime(required(column), column);
  }

  int timeOrNone(String column) {
    String text = text(column);
    return text.isEmpty() ? Entry.NONE : ServiceDays.parseTime(text, column);
  }
}
