package meridian.graph;

import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.function.ObjLongConsumer;

/** Traffic as text: Meridian's own weights, and OSRM's segment speeds. */
public final class TrafficCsv {
  private static final int FASTEST_KMH = 1000;

  /** A speed for one segment; 0 closes it. */
  public record Speed(long from, long to, double kilometresPerHour) {}

  private TrafficCsv() {}

  /** Hands over each {@code from,to,weight} row with its line number. */
  public static void readWeights(InputStream in, String source, ObjLongConsumer<TrafficRow> rows) {
    Csv.read(
        in,
        source,
        List.of("from", "to", "weight"),
        false,
        (values, line) ->
            rows.accept(
                new TrafficRow(
                    Numbers.vertexId(values.get(0)),
                    Numbers.vertexId(values.get(1)),
                    weight(values.get(2))),
                line));
  }

  /** Likewise for {@code from_node,to_node,km/h}. OSRM's optional later columns are ignored. */
  public static void readSpeeds(InputStream in, String source, ObjLongConsumer<Speed> rows) {
    Csv.read(
        in,
        source,
        List.of("from_node", "to_node", "km/h"),
        true,
        (values, line) ->
            rows.accept(
                new Speed(
                    Numbers.vertexId(values.get(0)),
                    Numbers.vertexId(values.get(1)),
                    Numbers.decimal(values.get(2), "speed in km/h", 0, FASTEST_KMH)),
                line));
  }

  private static int weight(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "closed" -> TrafficRow.CLOSED;
      case "reset" -> TrafficRow.RESET;
      default ->
          (int) Numbers.whole(text, "weight, unless it is closed or reset,", 0, Integer.MAX_VALUE);
    };
  }

  public static void append(StringBuilder text, TrafficRow row) {
    text.append(row.from()).append(',').append(row.to()).append(',');
    switch (row.weight()) {
      case TrafficRow.CLOSED -> text.append("closed");
      case TrafficRow.RESET -> text.append("reset");
      default -> text.append(row.weight());
    }
    text.append('\n');
  }
}
