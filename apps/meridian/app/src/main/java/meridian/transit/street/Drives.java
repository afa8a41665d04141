package meridian.transit.street;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.transit.network.Footways;
import meridian.transit.network.Position;
import meridian.transit.network.Stops;
import meridian.transit.search.Access;
import meridian.transit.search.End;

/** The drives from one position to the stops around it, under one run's traffic. */
public final class Drives {
  /** A stop that is farther from any road cannot be driven to. */
  private static final int MOST_KERB_METRES = 200;

  private static final long LONGEST_MILLIS = 24 * 3600 * 1000;

  private final RoadIndex map;
  private final TripEnd start;

  public Drives(RoadIndex map, TripEnd start) {
    this.map = map;
    this.start = start;
  }

  /**
   * Offers a drive to each stop within so many metres. It ends with the walk from the road.
   *
   * @param parkSeconds what it takes to leave the car
   */
  public void offerTo(End end, int metres, int parkSeconds, Stops stops) {
    List<Integer> near = new ArrayList<>();
    List<TripEnd> kerbs = new ArrayList<>();
    for (int stop : stops.near(end.spot().position(), metres)) {
      kerbOf(stops.position(stop))
          .ifPresent(kerb -> {
            near.add(stop);
            kerbs.add(kerb);
          });
    }
    if (near.isEmpty()) return;
    long[] millis = map.tripTable(List.of(start), kerbs).row(0, false).times();
    for (int i = 0; i < millis.length; i++) {
      if (millis[i] == Route.UNREACHABLE || millis[i] > LONGEST_MILLIS) continue;
      TripEnd kerb = kerbs.get(i);
      int walked = (int) Math.round(start.startFor(kerb).metres() + kerb.finishFor(start).metres());
      int seconds = (int) Math.ceilDiv(millis[i], 1000) + parkSeconds + Footways.seconds(walked);
      end.offer(near.get(i), new Access(end.spot(), Access.Mode.DRIVE, seconds));
    }
  }

  private Optional<TripEnd> kerbOf(Position stop) {
    return map.tripEnd(stop.longitude(), stop.latitude(), Snap.End.FINISH, MOST_KERB_METRES)
        .filter(kerb -> kerb.nearest().metres() <= MOST_KERB_METRES);
  }

  /** The points of the roads on the way to a stop that has been offered. */
  public List<Position> path(Position stop) {
    TripEnd kerb = kerbOf(stop).orElseThrow();
    Snap from = start.startFor(kerb);
    Snap to = kerb.finishFor(start);
    var line = map.line(map.route(from, to, true), from, to).orElseThrow();
    List<Position> path = new ArrayList<>();
    for (int i = 0; i < line.size(); i++) {
      path.add(new Position(line.longitudes()[i], line.latitudes()[i]));
    }
    return path;
  }
}
