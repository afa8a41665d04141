package meridian.transit.gtfs;

import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import meridian.graph.BadInputException;
import meridian.rules.transit.Entry;
import meridian.transit.Timetable;

/**
 * A GTFS feed that has been read whole.
 *
 * @param digest the same for the same tables
 * @param remarks what was passed over
 */
public record GtfsFeed(Timetable timetable, String digest, List<String> remarks) {
  /** Throws {@link BadInputException} with the file and line, if the feed is not sound. */
  public static GtfsFeed read(String name, Path path) {
    try (var files = new FeedFiles(path)) {
      ZoneId zone = zone(files);
      var stops = new Stops(files);
      var calendars = new Calendars(files);
      var routeIds = new Ids(files, "routes.txt");
      List<Entry.Route> routes = new ArrayList<>();
      files.read(
          "routes.txt",
          List.of("route_id", "route_type"),
          row -> {
            if (!routeIds.define(row, "route_id")) return;
            routes.add(
                new Entry.Route(
                    row.text("route_id"),
                    row.text(row.has("route_short_name") ? "route_short_name" : "route_long_name"),
                    row.number("route_type", 0, Integer.MAX_VALUE)));
          });
      var trips = new Trips(files, stops, routeIds, calendars);
      var transfers = new Transfers(files, stops.ids, routeIds, trips);
      var timetable =
          new Timetable(
              name,
              zone,
              stops.all,
              routes,
              calendars.all(),
              trips.patterns,
              trips.signs,
              trips.timings,
              trips.all,
              transfers.all);
      return new GtfsFeed(timetable, files.digest(), files.remarks());
    }
  }

  private static ZoneId zone(FeedFiles files) {
    List<ZoneId> zones = new ArrayList<>();
    files.read(
        "agency.txt",
        List.of("agency_timezone"),
        row -> {
          zones.add(Stops.zone(row, "agency_timezone"));
          if (!keepSameTime(zones.getFirst(), zones.getLast())) {
            throw new BadInputException(
                "a feed's agencies must share one agency_timezone, and the first has "
                    + zones.getFirst());
          }
        });
    if (zones.isEmpty()) throw files.bad("agency.txt lists no agency, so there is no time zone");
    return zones.getFirst();
  }

  /** Feeds that cross borders name zones such as Berlin's and Amsterdam's, whose clocks agree. */
  private static boolean keepSameTime(ZoneId one, ZoneId other) {
    Instant now = Instant.now();
    return one.getRules().getOffset(now).equals(other.getRules().getOffset(now))
        && one.getRules().getTransitionRules().equals(other.getRules().getTransitionRules());
  }
}
