package meridian.transit;

import java.util.Random;

/**
 * A feed that is large in some ways. Its stops are on a square grid, and its first trip goes from
 * {@code s0} at 8:00 to the last stop.
 *
 * @param platforms of each station, or 0 for no stations; a rule joins each station to the next
 * @param lines how many sequences of stops there are, and of times
 * @param runs of each trip
 * @param rules between two trips
 * @param prefix of the trips' ids
 */
public record LargeFeed(
    int stops, int platforms, int lines, int calls, int trips, int runs, int rules, String prefix) {
  private static final int STOP_MILLIONTHS = 900;

  public static LargeFeed ofTrips(int trips, String prefix) {
    return new LargeFeed(400, 0, 50, 2, trips, 1, 0, prefix);
  }

  public String tripId(int trip) {
    return prefix + trip;
  }

  public int stopOf(int trip, int call) {
    if (trip == 0) return call == calls - 1 ? stops - 1 : call;
    int line = trip % lines;
    return (int) (((long) line * calls + (long) call * (1 + line * calls / stops)) % stops);
  }

  public FeedText text() {
    var text =
        new FeedText()
            .add("agency.txt", "agency_timezone", "Europe/Berlin")
            .add("routes.txt", "route_id,route_type", "r,3")
            .add(
                "calendar.txt",
                "service_id,monday,tuesday,wednesday,thursday,friday,saturday,sunday,start_date,end_date",
                "daily,1,1,1,1,1,1,1,20260101,20261231")
            .add("stops.txt", "stop_id,stop_name,stop_lat,stop_lon,location_type,parent_station")
            .add("trips.txt", "route_id,service_id,trip_id,trip_headsign")
            .add("stop_times.txt", "trip_id,arrival_time,departure_time,stop_id,stop_sequence")
            .add("frequencies.txt", "trip_id,start_time,end_time,headway_secs")
            .add(
                "transfers.txt",
                "from_stop_id,to_stop_id,transfer_type,min_transfer_time,from_trip_id,to_trip_id");
    addStops(text);
    var random = new Random(trips);
    for (int trip = 0; trip < trips; trip++) {
      addTrip(text, trip, trip == 0 ? 8 * 3600 : 8 * 3600 + random.nextInt(3600));
    }
    for (int rule = 0; rule < rules; rule++) {
      int from = random.nextInt(trips);
      int to = rule % trips;
      text.add(
          "transfers.txt",
          "s%d,s%d,2,60,%s,%s".formatted(stopOf(from, 1), stopOf(to, 0), tripId(from), tripId(to)));
    }
    return text;
  }

  private void addStops(FeedText text) {
    int side = (int) Math.ceil(Math.sqrt(stops));
    for (int stop = 0; stop < stops; stop++) {
      String place =
          (52e6 + stop / side * STOP_MILLIONTHS) / 1e6
              + ","
              + (13e6 + stop % side * STOP_MILLIONTHS) / 1e6;
      String station = platforms == 0 ? "" : "station" + stop / platforms;
      text.add("stops.txt", "s" + stop + ",Улица " + stop + "," + place + ",0," + station);
      if (platforms > 0 && stop % platforms == 0) {
        text.add("stops.txt", station + ",Station," + place + ",1,");
        text.add(
            "transfers.txt", station + ",station" + Math.max(0, stop / platforms - 1) + ",2,300");
      }
    }
  }

  private void addTrip(FeedText text, int trip, int start) {
    String id = tripId(trip);
    text.add("trips.txt", "r,daily," + id + ",To the end of line " + trip % lines);
    for (int call = 0; call < calls; call++) {
      String time = clock(start + call * (60 + trip % lines % 600));
      text.add(
          "stop_times.txt", id + "," + time + "," + time + ",s" + stopOf(trip, call) + "," + call);
    }
    if (runs > 1) {
      text.add("frequencies.txt", id + "," + clock(start) + "," + clock(start + 30 * runs) + ",30");
    }
  }

  private static String clock(int seconds) {
    return "%d:%02d:%02d".formatted(seconds / 3600, seconds / 60 % 60, seconds % 60);
  }
}
