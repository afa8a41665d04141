package meridian.transit.search;

import meridian.rules.transit.Entry;
import meridian.transit.network.Position;
import meridian.transit.network.Stops;

/** Where a leg begins or ends. Its stop is {@link Entry#NONE} if it is only a position. */
public record Spot(int stop, Position position) {
  public static Spot of(int stop, Stops stops) {
    return new Spot(stop, stops.position(stop));
  }

  public static Spot at(Position position) {
    return new Spot(Entry.NONE, position);
  }

  public boolean isStop() {
    return stop != Entry.NONE;
  }
}
