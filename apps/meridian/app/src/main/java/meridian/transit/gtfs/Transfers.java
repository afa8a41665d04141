package meridian.transit.gtfs;

import static meridian.rules.transit.Entry.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.rules.transit.Entry;
import meridian.rules.transit.Entry.Transfer.Kind;
import meridian.rules.transit.Entry.Transfer.Side;
import meridian.transit.ServiceDays;
import meridian.transit.Timetable;

/** Reads transfers.txt. Feeds often keep rules for what no longer runs, which do no harm. */
final class Transfers {
  private static final String FILE = "transfers.txt";
  private static final int TIMED = 1;
  private static final int FORBIDDEN = 3;
  private static final int IN_SEAT = 4;
  private static final int NOT_IN_SEAT = 5;

  final List<Entry.Transfer> all = new ArrayList<>();
  private final Ids stops;
  private final Ids routes;
  private final Trips trips;

  Transfers(FeedFiles files, Ids stops, Ids routes, Trips trips) {
    this.stops = stops;
    this.routes = routes;
    this.trips = trips;
    files.readIfThere(
        FILE,
        List.of("transfer_type"),
        row -> {
          int type = row.numberOr(0, "transfer_type", NOT_IN_SEAT);
          if (type == NOT_IN_SEAT) return;
          int seconds =
              type == IN_SEAT
                  ? Timetable.IN_SEAT
                  : row.numberOr(NONE, "min_transfer_time", ServiceDays.DAY_SECONDS);
          Optional<Side> from = side(row, "from", type == IN_SEAT);
          Optional<Side> to = side(row, "to", type == IN_SEAT);
          if (from.isEmpty() || to.isEmpty()) {
            files.remark(FILE, row.line(), "a rule for an unknown stop, route or trip is left out");
          } else {
            all.add(new Entry.Transfer(from.get(), to.get(), kind(type, seconds), seconds));
          }
        });
  }

  private static Kind kind(int type, int seconds) {
    return switch (type) {
      case TIMED, IN_SEAT -> Kind.ASSURED;
      case FORBIDDEN -> Kind.FORBIDDEN;
      default -> seconds == NONE || (type == 0 && seconds == 0) ? Kind.POSSIBLE : Kind.TIMED;
    };
  }

  private Optional<Side> side(Row row, String end, boolean inSeat) {
    String stopId = end + "_stop_id";
    String tripId = end + "_trip_id";
    String routeId = end + "_route_id";
    int trip = trips.find(inSeat ? row.required(tripId) : row.text(tripId));
    int route = routes.find(row.text(routeId));
    if (row.has(tripId) ? trip == NONE : row.has(routeId) && route == NONE) return Optional.empty();
    int stop;
    if (inSeat && !row.has(stopId)) {
      int[] calls = trips.patterns.get(trips.all.get(trip).pattern()).stops();
      stop = calls[end.equals("from") ? calls.length - 1 : 0];
    } else {
      stop = stops.find(row.required(stopId));
    }
    return stop == NONE
        ? Optional.empty()
        : Optional.of(new Side(stop, trip == NONE ? route : NONE, trip));
  }
}
