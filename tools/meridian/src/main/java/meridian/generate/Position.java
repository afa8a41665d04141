package meridian.generate;

import java.util.Objects;
import meridian.graph.Earth;
import meridian.graph.Graph;

/** A place as a phone reports it, in millionths of a degree. */
public record Position(int longitude, int latitude) {
  /** About 30 metres, as far as a house is from its street. */
  private static final int SCATTER = 270;

  /** Somewhere near a node of a map. */
  static Position near(Graph map, long id, Dice dice) {
    Graph.Coordinates at = Objects.requireNonNull(map.coordinates());
    int node = map.vertexOf(id);
    return new Position(
        (int) Earth.shortWay(at.longitudes()[node] + dice.between(-SCATTER, SCATTER)),
        (int) Math.clamp(at.latitudes()[node] + dice.between(-SCATTER, SCATTER), -90e6, 90e6));
  }

  /** As a request gives it. */
  @Override
  public String toString() {
    return longitude / 1e6 + "," + latitude / 1e6;
  }
}
