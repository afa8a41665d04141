package meridian.transit.search;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.transit.network.Footways;
import meridian.transit.network.Network;
import meridian.transit.network.Position;

/** One end of a journey, with the quickest way between it and each stop near it. */
public record End(Spot spot, Map<Integer, Access> stops) {
  /** A stop or a station. One may walk from it to the first vehicle, or from the last to it. */
  public static End atStop(int stop, boolean isStart, Network network, Terms terms) {
    var end = new End(Spot.of(stop, network.stops), new HashMap<>());
    var changes = new Changes(network, terms);
    List<Integer> own = network.platforms(stop);
    own.forEach(it -> end.offer(it, new Access(Spot.of(it, network.stops), Access.Mode.NONE, 0)));
    for (int platform : own) {
      Spot from = Spot.of(platform, network.stops);
      changes.fromStop(
          platform,
          isStart,
          (other, seconds) -> end.offer(other, new Access(from, Access.Mode.WALK, seconds)));
    }
    return end;
  }

  /** A position, from which one walks at most so far to a stop. */
  public static End onFoot(Position position, int metres, Network network, Footways footways) {
    var end = new End(Spot.at(position), new HashMap<>());
    List<Integer> near = network.stops.near(position, metres);
    int[] walked =
        footways.metres(position, near.stream().map(network.stops::position).toList(), metres);
    for (int i = 0; i < walked.length; i++) {
      if (walked[i] <= metres) {
        end.offer(near.get(i), new Access(end.spot, Access.Mode.WALK, Footways.seconds(walked[i])));
      }
    }
    return end;
  }

  /** Keeps a way if it is quicker than the one that is known. */
  public void offer(int stop, Access way) {
    stops.merge(stop, way, (known, _) -> way.seconds() < known.seconds() ? way : known);
  }
}
