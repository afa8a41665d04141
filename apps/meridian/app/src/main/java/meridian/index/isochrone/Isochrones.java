package meridian.index.isochrone;

import java.util.BitSet;
import meridian.index.Nodes;
import meridian.index.Zones;
import meridian.index.position.Atlas;
import meridian.index.position.Located;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import meridian.index.position.Trips;
import org.locationtech.jts.geom.MultiPolygon;

/**
 * The areas within some times of one place. A point lies in one if its nearest road does. It walks
 * the roads twice, first for their extent, so that it holds only a grid of a fixed size.
 */
public final class Isochrones {
  private final Zones zones;
  private final CostGrid grid;

  /**
   * Searches from a start, or back from a finish.
   *
   * @param filter the roads that a position may snap to
   * @param longest the largest time for which an area will be asked
   */
  public Isochrones(Nodes nodes, Snap place, Snap.End end, RoadFilter filter, long longest) {
    zones = new Zones(nodes);
    Located at =
        place.isNode()
            ? new Atlas(nodes.tables(), nodes.catalog().root()).spot(nodes.end(place.from()))
            : place.at();
    var centre =
        new RoadWalk.Centre(
            at,
            !place.isNode(),
            new Trips(nodes.tables(), nodes).terminal(place, end),
            zones.networks(place),
            end == Snap.End.START);
    var plane = new Plane(at);
    var extent = new Extent(plane, zones, longest + 1);
    new RoadWalk(nodes, centre, RoadFilter.ANY, extent).run(longest + 1);
    grid = new CostGrid(plane, extent.reached);
    new RoadWalk(nodes, centre, filter, grid).run(longest + 1);
    grid.fillMargins();
  }

  /** The side of the squares on which the areas are drawn. */
  public double resolutionMetres() {
    return grid.squareMetres;
  }

  /** The area within a time, inclusive, in degrees of longitude and latitude. */
  public MultiPolygon within(long time) {
    BitSet squares = grid.squaresWith(cost -> zones.time(cost) <= time);
    return (MultiPolygon) grid.toDegrees().transform(Outline.around(squares, grid.columns));
  }
}
