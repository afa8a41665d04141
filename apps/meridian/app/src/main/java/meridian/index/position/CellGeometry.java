package meridian.index.position;

import blackboard.client.GrowingDigest;
import java.util.Arrays;
import java.util.List;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/**
 * What searches by position read of a cell. Speeds and closures change none of it, so a mirror
 * keeps it, with the indexes that the first search has made. Any thread may use it.
 */
public final class CellGeometry extends GrowingDigest {
  public static final Recipe<CellGeometry> RECIPE =
      new Recipe<>(
          List.of(Shape.class, Places.class),
          key -> Names.number(Names.cellAt(key)),
          rows -> new CellGeometry((Shape) rows.get(0), (Places) rows.get(1)));

  final Shape shape;
  final Places places;
  final long[] children;
  final int[] boxes;

  /** Two threads that race make the same, and an index has only final fields. */
  private @Nullable SegmentIndex roads;

  private @Nullable SegmentIndex natives;

  public CellGeometry(Shape shape, Places places) {
    this.shape = shape;
    this.places = places;
    children = shape.children().cells();
    boxes = places.boxes();
  }

  /** The places of one of the cell's local vertices, which may be at home further up. */
  Places homeOf(long vertex, Tables tables) {
    return Names.home(vertex) == places.cell() ? places : tables.places(Names.home(vertex));
  }

  /** Its loaded edges between two nodes, each numbered as its pair in {@link Shape.Edges}. */
  SegmentIndex roads(Tables tables) {
    SegmentIndex index = roads;
    if (index == null) {
      index = indexRoads(tables);
      if (roads == null) grow(index.sizeBytes());
      roads = index;
    }
    return index;
  }

  private SegmentIndex indexRoads(Tables tables) {
    var index = new SegmentIndex.Builder();
    Shape.Edges edges = shape.edges();
    for (int low = 0; low < shape.real(); low++) {
      for (int pair = edges.start()[low]; pair < edges.start()[low + 1]; pair++) {
        boolean isLoaded = edges.loaded()[2 * pair] >= 0 || edges.loaded()[2 * pair + 1] >= 0;
        if (isLoaded && edges.heads()[pair] < shape.real()) {
          Located from = spot(low, tables);
          Located to = spot(edges.heads()[pair], tables);
          if (from.id() != to.id()) {
            index.add(pair, from, to);
          }
        }
      }
    }
    return index.build();
  }

  /** Its natives as segments of no length, each numbered as in {@link Places}. */
  SegmentIndex natives() {
    SegmentIndex index = natives;
    if (index == null) {
      var points = new SegmentIndex.Builder();
      for (int i = 0; i < places.ids().length; i++) {
        points.add(i, Located.at(places, i), Located.at(places, i));
      }
      index = points.build();
      if (natives == null) grow(index.sizeBytes());
      natives = index;
    }
    return index;
  }

  Located spot(int local, Tables tables) {
    long vertex = shape.vertices()[local];
    return Located.at(homeOf(vertex, tables), Names.index(vertex));
  }

  long label(int local, Tables tables) {
    long vertex = shape.vertices()[local];
    return homeOf(vertex, tables).ids()[Names.index(vertex)];
  }

  /** The local vertex under which a pair of edges is listed. */
  int lowerEnd(int pair) {
    int[] start = shape.edges().start();
    int found = Arrays.binarySearch(start, pair);
    int low = found >= 0 ? found : ~found - 1;
    while (start[low + 1] == pair) {
      low++;
    }
    return low;
  }
}
