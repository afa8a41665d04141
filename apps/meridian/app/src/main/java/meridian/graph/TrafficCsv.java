package meridian.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.InputStream;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;

/** Traffic as text: Meridian's own weights, and OSRM's segment speeds. */
public final class TrafficCsv {
  private static final int FASTEST_KMH = 1000;

  /** Its rows may go on with a rate and a comment. */
  private static final int OSRM_CELLS = 5;

  /** Two rows that are joined have five cells, and end in a speed where one row has its comment. */
  private static final Pattern JOINED_ROWS =
      Pattern.compile("[^,;\\t]*+([,;\\t])(?:(?:(?!\\1).)*+\\1){3}(?:[\\d.,\" ]++$|.*?\\1\\w)");

  private static final Pattern QUOTED = Pattern.compile("\"([^\"]*)\"");

  private static final int SEARCHED_BYTES = 1000;

  private static final List<String> FROM = List.of("from", "from_node", "from_osm_id", "from_id");
  private static final List<String> TO = List.of("to", "to_node", "to_osm_id", "to_id");
  private static final List<Integer> ID_COLUMNS = List.of(0, 1);
  private static final List<List<String>> WEIGHT_COLUMNS = List.of(FROM, TO, List.of("weight"));

  /** No name here may suggest another unit. */
  private static final List<String> SPEED =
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
          "edge_speed_in_km_h");

  private static final List<List<String>> SPEED_COLUMNS = List.of(FROM, TO, SPEED);
  private static final List<List<String>> WAY_COLUMNS =
      List.of(List.of("way_id", "way", "osm_way_id"), List.of("direction", "dir"), SPEED);
  private static final String OBSERVED_AT = "observed_at";

  /**
   * A speed for one segment, or for one direction of a way; 0 closes it.
   *
   * @param from the segment's first node, or the way
   * @param to its second node, or else {@link #FORWARD} or {@link #BACKWARD}
   * @param mayBeTurn whether the row also has the form of OSRM's turn penalties, which only the map
   *     can tell from it: three whole numbers and more, under no header
   * @param observedMillis when it was measured, or 0 if the row does not say
   */
  public record Speed(
      long from, long to, double kilometresPerHour, boolean mayBeTurn, long observedMillis) {
    public static final long FORWARD = 1;
    public static final long BACKWARD = -1;

    /** Adds a line that reads as this again. One with a time needs the {@link #timedHeader}. */
    public void appendTo(StringBuilder text) {
      text.append(from).append(',').append(to).append(',');
      if (mayBeTurn) {
        text.append((long) kilometresPerHour).append(",0");
      } else {
        text.append(kilometresPerHour);
      }
      if (observedMillis != 0) {
        text.append(',').append(BigDecimal.valueOf(observedMillis, 3).toPlainString());
      }
      text.append('\n');
    }

    public static String timedHeader(boolean byWay) {
      return (byWay ? "way_id,direction" : "from,to") + ",km/h," + OBSERVED_AT + "\n";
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

  /**
   * Likewise for {@code from,to,km/h}, or {@code way_id,direction,km/h}. OSRM's optional later
   * columns are ignored.
   */
  public static void readSpeeds(
      InputStream in,
      String source,
      boolean byWay,
      Consumer<String> warnings,
      ObjLongConsumer<Speed> rows) {
    Csv table =
        new Csv(
                byWay ? WAY_COLUMNS : SPEED_COLUMNS,
                byWay ? List.of(0) : ID_COLUMNS,
                true,
                name -> warnings.accept(ignored(name)))
            .withOptional(OBSERVED_AT);
    var times = new LastTime();
    var hasWarned = new AtomicBoolean();
    table.read(
        in,
        source,
        (values, line) -> {
          if (table.hasUnnamedExtras()
              && table.usedCells() > OSRM_CELLS
              && !hasWarned.getAndSet(true)) {
            warnings.accept(
                "line %d has %d cells, and only the first 3 of a line are read"
                    .formatted(line, table.usedCells()));
          }
          boolean hasExtras = !byWay && table.hasUnnamedExtras();
          rows.accept(
              new Speed(
                  Numbers.whole(values.get(0), byWay ? "way id" : "vertex id", 0, Long.MAX_VALUE),
                  byWay ? direction(values.get(1)) : Numbers.vertexId(values.get(1)),
                  speed(values.get(2), hasExtras),
                  hasExtras && isDigits(values.get(2)),
                  times.read(table.optionalValue())),
              line);
        });
  }

  /**
   * Refuses speeds whose line ends were stripped, as {@code curl -d @FILE} does. They would read as
   * one row with further cells, and its speed would take on the digits of the next row's id.
   */
  public static void refuseJoinedSpeeds(byte[] body) {
    for (byte each : body) {
      if (each == '\n' || each == '\r') return;
    }
    String start = new String(body, 0, Math.min(body.length, SEARCHED_BYTES), UTF_8);
    String unquoted =
        QUOTED
            .matcher(start)
            .replaceAll(cell -> cell.group(1).matches("\\d+([.,]\\d+)?") ? "0" : "text");
    if (JOINED_ROWS.matcher(unquoted).lookingAt()) {
      throw new BadInputException(
          "the body has the cells of several rows, but no line end; end each row with one, and with curl use --data-binary @FILE, since -d removes them");
    }
  }

  /** Most rows have the time of the row before, and a date is slow to read. */
  private static final class LastTime {
    private String text = "";
    private long millis;

    long read(String next) {
      if (!next.equals(text)) {
        millis = next.isEmpty() ? 0 : Timestamps.observedMillis(next);
        text = next;
      }
      return millis;
    }
  }

  private static long direction(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "forward", "+", "1" -> Speed.FORWARD;
      case "backward", "-", "-1" -> Speed.BACKWARD;
      default ->
          throw new BadInputException(
              "the direction must be forward or backward, not \"%s\""
                  .formatted(Numbers.shown(text)));
    };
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
    return "the column \"%s\" is ignored; a row holds until another changes its edge, or a speed for its request's ttl"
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
