package meridian.index.position;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.ToDoubleFunction;
import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.index.EdgeVisitor;
import meridian.index.Road;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;

/** Searches by position. The tree of cells, with a box around each subtree, serves as an R-tree. */
public final class Atlas {
  /** The most cells that one search for roads reads, however many its box holds. */
  private static final int MAX_CELLS = 4000;

  private record Subtree(long cell, double rank) {}

  private record Ranked(Road road, double speed) {}

  private final Tables tables;
  private final long root;

  public Atlas(Tables tables, long root) {
    this.tables = tables;
    this.root = root;
  }

  public static float speed(double metres, int weight) {
    return (float) (metres / Math.max(1, weight));
  }

  public boolean hasCoordinates() {
    return tables.places(root).boxes().length > 0;
  }

  public Box bounds() {
    int[] boxes = tables.places(root).boxes();
    return Box.at(boxes, boxes.length / 4 - 1);
  }

  public Located spot(long vertex) {
    return spot(tables.places(Names.home(vertex)), Names.index(vertex));
  }

  private static Located spot(Places places, int index) {
    return new Located(
        Copy.id(places.ids(), index), places.longitudes()[index], places.latitudes()[index]);
  }

  public Optional<Road> road(long from, long to) {
    Shape shape = tables.shape(Names.entry(from, to));
    int slot = shape.slot(from, to);
    if (slot < 0) {
      return Optional.empty();
    }
    int weight = tables.weights(shape.cell()).edges()[slot];
    return Optional.of(new Road(spot(from), spot(to), weight, shape.edges().loaded()[slot]))
        .filter(road -> road.weight() >= 0 || road.loaded() >= 0);
  }

  public Located nearest(int longitude, int latitude) {
    var finder =
        new ToDoubleFunction<Shape>() {
          Located nearest = new Located(0, 0, 0);
          double least = Double.POSITIVE_INFINITY;

          @Override
          public double applyAsDouble(Shape cell) {
            Places places = tables.places(cell.cell());
            for (int i = 0; i < places.ids().length; i++) {
              double metres = spot(places, i).metresTo(longitude, latitude);
              if (metres < least) {
                least = metres;
                nearest = spot(places, i);
              }
            }
            return least;
          }
        };
    outwardFrom(longitude, latitude, finder);
    return finder.nearest;
  }

  /** Points of a map's loaded roads, the nearest first. */
  public List<Snap> snap(SnapQuery query) {
    var snapper = new Snapper(tables, this, query);
    outwardFrom(query.longitude(), query.latitude(), snapper::search);
    return snapper.best();
  }

  /** Shows the cells, nearest first, until the rest are farther than the search last returned. */
  private void outwardFrom(int longitude, int latitude, ToDoubleFunction<Shape> search) {
    var queue = new PriorityQueue<>(Comparator.comparingDouble(Subtree::rank));
    queue.add(new Subtree(root, 0));
    double least = Double.POSITIVE_INFINITY;
    while (!queue.isEmpty() && queue.element().rank() <= least) {
      Shape cell = tables.shape(queue.remove().cell());
      least = search.applyAsDouble(cell);
      int[] boxes = tables.places(cell.cell()).boxes();
      long[] children = cell.children().cells();
      for (int c = 0; c < children.length; c++) {
        queue.add(new Subtree(children[c], leastMetres(Box.at(boxes, c), longitude, latitude)));
      }
    }
  }

  /** No point of the box is nearer. Degrees of longitude are shortest at its end nearest a pole. */
  private static double leastMetres(Box box, int longitude, int latitude) {
    int towardPole =
        Math.abs(box.north() + latitude) > Math.abs(box.south() + latitude)
            ? box.north()
            : box.south();
    int middle = (towardPole + latitude) / 2;
    middle += Integer.signum(middle);
    double east =
        longitude >= box.west() && longitude <= box.east()
            ? 0
            : Math.min(
                Earth.metres(longitude, middle, box.west(), middle),
                Earth.metres(longitude, middle, box.east(), middle));
    double north = Earth.metres(0, latitude, 0, Math.clamp(latitude, box.south(), box.north()));
    return Math.hypot(east, north);
  }

  /** The fastest roads first, so that a wide view shows motorways and a close one every street. */
  public List<Road> roads(Box box, int most) {
    var queue = new PriorityQueue<>(Comparator.comparingDouble(Subtree::rank).reversed());
    var kept = new PriorityQueue<>(Comparator.comparingDouble(Ranked::speed));
    queue.add(new Subtree(root, Double.POSITIVE_INFINITY));
    for (int read = 0; read < MAX_CELLS && !queue.isEmpty(); read++) {
      Subtree next = queue.remove();
      if (kept.size() == most && (most == 0 || kept.element().speed() >= next.rank())) {
        break;
      }
      Shape shape = tables.shape(next.cell());
      collect(shape, box, kept);
      while (kept.size() > most) {
        kept.remove();
      }
      Places places = tables.places(next.cell());
      long[] children = shape.children().cells();
      for (int c = 0; c < children.length; c++) {
        if (box.meets(Box.at(places.boxes(), c))) {
          queue.add(new Subtree(children[c], places.speeds()[c]));
        }
      }
    }
    List<Road> roads = new ArrayList<>();
    while (!kept.isEmpty()) {
      roads.add(kept.remove().road());
    }
    return roads.reversed();
  }

  private void collect(Shape shape, Box box, PriorityQueue<Ranked> kept) {
    EdgeVisitor.visit(
        shape,
        tables.weights(shape.cell()),
        (tail, head, weight, loaded) -> {
          Located from = spot(tail);
          Located to = spot(head);
          if ((box.contains(from) || box.contains(to)) && tables.standsForSegment(tail, head)) {
            double metres = from.metresTo(to.longitude(), to.latitude());
            Road road = new Road(from, to, weight, loaded);
            kept.add(new Ranked(road, speed(metres, loaded < 0 ? weight : loaded)));
          }
        });
  }
}
