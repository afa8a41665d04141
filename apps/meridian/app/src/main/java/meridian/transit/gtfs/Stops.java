package meridian.transit.gtfs;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;

/** Reads stops.txt. Entrances and the parts of stations are left out. */
final class Stops {
  private static final String FILE = "stops.txt";
  private static final int STATION = 1;
  private static final int BOARDING_AREA = 4;

  final Ids ids;
  final List<Entry.Stop> all = new ArrayList<>();

  Stops(FeedFiles files) {
    ids = new Ids(files, FILE + " as a stop or station");
    Map<Integer, Row> children = new HashMap<>();
    files.read(
        FILE,
        List.of("stop_id", "stop_lat", "stop_lon"),
        row -> {
          int kind = row.numberOr(0, "location_type", BOARDING_AREA);
          if (kind > STATION || !ids.define(row, "stop_id")) return;
          if (kind != STATION && row.has("parent_station")) children.put(all.size(), row);
          if (row.text("stop_name").indexOf('\ufffd') >= 0) {
            files.remark(FILE, row.line(), "a name is not UTF-8 text, so some letters are lost");
          }
          all.add(
              new Entry.Stop(
                  row.text("stop_id"),
                  row.text("stop_name"),
                  row.millionths("stop_lon", 180),
                  row.millionths("stop_lat", 90),
                  Entry.NONE,
                  kind == STATION,
                  row.has("stop_timezone") ? zone(row, "stop_timezone").getId() : ""));
        });
    children.forEach((number, row) -> {
      int station = ids.find(row.text("parent_station"));
      if (station == Entry.NONE || !all.get(station).isStation()) {
        files.remark(FILE, row.line(), "parent_station names no station, and is ignored");
        return;
      }
      Entry.Stop stop = all.get(number);
      all.set(
          number,
          new Entry.Stop(
              stop.id(),
              stop.name().isEmpty() ? all.get(station).name() : stop.name(),
              stop.longitude(),
              stop.latitude(),
              station,
              false,
              all.get(station).zone()));
    });
  }

  static ZoneId zone(Row row, String column) {
    try {
      return ZoneId.of(row.required(column));
    } catch (DateTimeException _) {
      throw new BadInputException(
          "%s must be a zone such as Europe/Paris, and not %s"
              .formatted(column, Numbers.shown(row.text(column))));
    }
  }
}
