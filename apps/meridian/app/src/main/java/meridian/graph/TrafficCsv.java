package meridian.graph;

import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Traffic as text: Meridian's own weights, and OSRM's segment speeds. */
public final class TrafficCsv {
  private static final int FASTEST_KMH = 1000;

  private static final List<String> FROM = List.of("from", "from_node", "from_osm_id", "from_id");
  private static final List<String> TO = List.of("to", "to_node", "to_osm_id", "to_id");
  private static final List<Integer> ID_COLUMNS = List.of(0, 1);
  private static final List<List<String>> WEIGHT_COLUMNS = List.of(FROM, TO, List.of("weight"));

  /** No name here may suggest another unit. */
  private static final List<List<String>> SPEED_COLUMNS =
      List.of(
          FROM,
          TO,
          List.of(
              "km/h",
              "speed",
              "kmh",
              "kph",
              "speed_kmh",
              "speed_kph",
              "speed_km/h",
              "speed_km_h",
              "speed_(km/h)",
              "edge_speed_in_km_h"));

  /**
   * A speed for one segment; 0 closes it.
   *
   * @param mayBeTurn whether the row also has the form of OSRM's turn penalties, which only the map
   *     can tell from it: three whole numbers and more, under no header
   */
  public record Speed(long from, long to, double kilometresPerHour, boolean mayBeTurn) {
    /** A line that reads as this again. */
    public String toCsv() {
      return from
          + ","
          + to
          + ","
          + (mayBeTurn ? (long) kilometresPerHour + ",0" : String.valueOf(kilometresPerHour))
          + "\n";
    }
  }

  private TrafficCsv() {}

  /**
   * Hands over each {@code from,to,weight} row with its line number.
   *
   * @param warnings told of columns that are ignored
   */
  public static void readWeights(
      InputStream in, String source, Consumer<String> warnings, ObjLongConsumer<TrafficRow> rows) {
    new Csv(WEIGHT_COLUMNS, ID_COLUMNS, false, name -> warnings.accept(ignored(name)))
        .read(
            in,
            source,
            (values, line) ->
                rows.accept(
                    new TrafficRow(
                        Numbers.vertexId(values.get(0)),
                        Numbers.vertexId(values.get(1)),
                        weight(values.get(2))),
                    line));
  }

  /** Likewise for {@code from,to,km/h}. OSRM's optional later columns are ignored. */
  public static void readSpeeds(
      InputStream in, String source, Consumer<String> warnings, ObjLongConsumer<Speed> rows) {
    var table = new Csv(SPEED_COLUMNS, ID_COLUMNS, true, name -> warnings.accept(ignored(name)));
    table.read(
        in,
        source,
        (values, line) ->
            rows.accept(
                new Speed(
                    Numbers.vertexId(values.get(0)),
                    Numbers.vertexId(values.get(1)),
                    speed(values.get(2), table.hasUnnamedExtras()),
                    table.hasUnnamedExtras() && isDigits(values.get(2))),
                line));
  }

  private static double speed(String text, boolean hasExtras) {
    try {
      return Numbers.decimal(text, "speed in km/h", 0, FASTEST_KMH);
    } catch (BadInputException e) {
      throw hasExtras && isDigits(text)
          ? new BadInputException(e.reason() + "; turn penalties are not supported")
          : e;
    }
  }

  private static boolean isDigits(String text) {
    return !text.isEmpty() && text.chars().allMatch(Character::isDigit);
  }

  /** A column such as "expires" asks for something that would silently not happen. */
  private static String ignored(String column) {
    if (column.startsWith("via")) {
      throw new BadInputException("the column " + column + " marks turns, which are not supported");
    }
    return "the column \"%s\" is ignored; a row holds until another changes its edge"
        .formatted(Numbers.shown(column));
  }

  private static int weight(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "closed" -> TrafficRow.CLOSED;
      case "reset" -> TrafficRow.RESET;
      case "open" -> TrafficRow.OPEN;
      default ->
          (int)
              Numbers.whole(
                  text, "weight, unless it is closed, open or reset,", 0, Integer.MAX_VALUE);
    };
  }

  public static void append(StringBuilder text, TrafficRow row) {
    text.append(row.from()).append(',').append(row.to()).append(',');
    switch (row.weight()) {
      case TrafficRow.CLOSED -> text.append("closed");
      case TrafficRow.RESET -> text.append("reset");
      case TrafficRow.OPEN -> text.append("open");
      default -> text.append(row.weight());
    }
    text.append('\n');
  }
}
