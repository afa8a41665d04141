package meridian.generate;

import java.util.List;
import meridian.generate.Terrain.Road;
import meridian.graph.TrafficRow;

/**
 * Endless updates in stretches of 1 to 16 edges: 15% on motorways, 70% on the main streets of towns
 * (busy ones likeliest), the rest anywhere. A quarter fall on the 10,000 busiest edges.
 */
public final class TrafficStream {
  /** A row, its edge as a history names it, and that edge's {@linkplain Terrain#place place}. */
  public record Update(long edge, double place, TrafficRow row) {
    public boolean belongsTo(DriverShare share) {
      return share.has(place);
    }

    public Update withWeight(int weight) {
      return new Update(edge, place, new TrafficRow(row.from(), row.to(), weight));
    }
  }

  private final Terrain terrain;
  private final List<List<Road>> busiest;
  private final Dice dice;
  private List<Road> stretch = List.of();
  private int taken;

  TrafficStream(Terrain terrain, List<List<Road>> busiest, Dice dice) {
    this.terrain = terrain;
    this.busiest = busiest;
    this.dice = dice;
  }

  public Update next() {
    if (taken == stretch.size()) {
      stretch = dice.chance(0.25) ? busiest.get(dice.below(busiest.size())) : terrain.stretch(dice);
      taken = 0;
    }
    return update(stretch.get(taken++));
  }

  /** An update of an edge into or out of the vertex that has the most. */
  public Update nextAtHub() {
    return update(terrain.atHub(dice));
  }

  private Update update(Road road) {
    double factor = dice.chance(0.03) ? dice.between(3.5, 10) : dice.between(0.9, 3.5);
    int weight =
        dice.chance(1 / 500.0)
            ? TrafficRow.CLOSED
            : (int) Math.min(Integer.MAX_VALUE, Math.round(road.weight() * factor));
    return new Update(
        road.edge(), terrain.place(road), new TrafficRow(road.from(), road.to(), weight));
  }
}
