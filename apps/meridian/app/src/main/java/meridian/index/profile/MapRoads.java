package meridian.index.profile;

import blackboard.client.MirrorView;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongConsumer;
import meridian.graph.TrafficRow;
import meridian.index.MissingRowException;
import meridian.index.Nodes;
import meridian.index.NotLoadedException;
import meridian.index.RoadIndex;
import meridian.index.Tables;
import meridian.index.traffic.Segment;
import meridian.index.traffic.TrafficRows;
import meridian.rules.Catalog;
import meridian.rules.EdgeState;
import meridian.rules.LastPlaces.Spot;
import meridian.rules.Names;
import meridian.rules.RoadPlace;
import org.jspecify.annotations.Nullable;

/** One map's loaded roads at one run, by the ids of their ends. */
public record MapRoads(Nodes nodes) {
  public static MapRoads served(MirrorView view) {
    return new MapRoads(new Nodes(new Tables.Mirrored(view), RoadIndex.of(view).catalog()));
  }

  /**
   * The served map or a retired one.
   *
   * @throws NotLoadedException if it has been deleted
   */
  public static MapRoads of(MirrorView view, long map) {
    MapRoads served = served(view);
    return served.catalog().map() == map
        ? served
        : new MapRoads(new Nodes(served.tables(), RoadIndex.ofSpare(view, map).catalog()));
  }

  public static MapRoads of(MirrorView view, Catalog map) {
    return new MapRoads(new Nodes(new Tables.Mirrored(view), map));
  }

  Tables tables() {
    return nodes.tables();
  }

  public Catalog catalog() {
    return nodes.catalog();
  }

  public boolean has(long from, long to) {
    return find(from, to) != null;
  }

  /** The same for a road at a place. An accepted loss may have taken the rows that tell. */
  public boolean has(long from, long to, RoadPlace place, boolean ifLost) {
    try {
      return placeOf(from, to).filter(place::isSame).isPresent();
    } catch (MissingRowException _) {
      return ifLost;
    }
  }

  /** Empty if it lacks the road. */
  public Optional<RoadPlace> placeOf(long from, long to) {
    return Optional.ofNullable(find(from, to)).map(rows()::place);
  }

  /** Empty if it lacks the vertex or its place. */
  public Optional<Spot> spot(long id) {
    try {
      long vertex = nodes.find(id);
      if (vertex < 0) {
        return Optional.empty();
      }
      int index = Names.index(vertex);
      return Optional.of(tables().places(Names.home(vertex)))
          .filter(cell -> cell.longitudes().length > 0)
          .map(cell -> new Spot(id, cell.longitudes()[index], cell.latitudes()[index]));
    } catch (MissingRowException _) {
      // A loss of data has taken its place.
      return Optional.empty();
    }
  }

  @Nullable Segment find(long from, long to) {
    Segment segment = nodes.segment(from, to);
    return segment != null && segment.loaded() && nodes.isMap() ? segment : null;
  }

  TrafficRows rows() {
    return new TrafficRows(nodes, _ -> true);
  }

  EdgeState edge(Segment segment) {
    long cell = segment.cell();
    return EdgeState.of(
        tables().shape(cell), tables().weights(cell), segment.tails()[0], segment.heads()[0]);
  }

  /** A weight, {@code CLOSED} for a speed of 0, or {@code RESET}, whatever closes it besides. */
  static int liveState(EdgeState edge) {
    return edge.hasLiveWeight() ? edge.live() : TrafficRow.RESET;
  }

  void forEachCell(LongConsumer visitor) {
    visit(catalog().root(), visitor);
  }

  private void visit(long cell, LongConsumer visitor) {
    long[] children = tables().cell(cell).childCells;
    visitor.accept(cell);
    if (Arrays.stream(children).anyMatch(child -> tables().cellAtHand(child) == null)) {
      tables().prefetchCells(children);
    }
    for (long child : children) {
      visit(child, visitor);
    }
  }
}
