package meridian.index.position;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.index.EdgeVisitor;
import meridian.index.Nodes;
import meridian.index.Phantoms;
import meridian.index.Road;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;

/** Searches by position. */
public final class Atlas {
  /** The most cells that one search for roads reads, however many its box holds. */
  private static final int MAX_CELLS = 4000;

  private record Subtree(long cell, double rank) {}

  private record Ranked(Road road, double speed) {}

  /**
   * The closed roads of a box.
   *
   * @param mayBeMore whether the search stopped at a limit
   */
  public record Closures(List<Road> roads, boolean mayBeMore) {}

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
    return Located.at(tables.places(Names.home(vertex)), Names.index(vertex));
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
    var search =
        new OutwardSearch(tables, longitude, latitude, Double.POSITIVE_INFINITY) {
          Located nearest = new Located(0, 0, 0);

          @Override
          SegmentIndex indexOf(CellGeometry cell) {
            return cell.natives();
          }

          @Override
          void visit(CellGeometry cell, int number) {
            Located spot = Located.at(cell.places, number);
            double metres = spot.metresTo(longitude, latitude);
            if (metres < farthest || (metres == farthest && spot.id() < nearest.id())) {
              farthest = metres;
              nearest = spot;
            }
          }
        };
    search.run(root);
    return search.nearest;
  }

  /** Points of a map's loaded roads, the nearest first. */
  public List<Snap> snap(Nodes nodes, SnapQuery query) {
    var snapper = new Snapper(nodes, query);
    snapper.run(root);
    return snapper.best();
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
      collect(shape, box, _ -> true, road -> kept.add(new Ranked(road, speedOf(road))));
      while (kept.size() > most) {
        kept.remove();
      }
      queue.addAll(childrenIn(shape, box));
    }
    List<Road> roads = new ArrayList<>();
    while (!kept.isEmpty()) {
      roads.add(kept.remove().road());
    }
    return roads.reversed();
  }

  public Closures closures(Box box, int most) {
    var queue = new ArrayDeque<>(List.of(new Subtree(root, 0)));
    List<Road> roads = new ArrayList<>();
    for (int read = 0; read < MAX_CELLS && roads.size() <= most && !queue.isEmpty(); read++) {
      Shape shape = tables.shape(queue.remove().cell());
      collect(shape, box, weight -> weight < 0, roads::add);
      queue.addAll(childrenIn(shape, box));
    }
    return new Closures(
        roads.stream().limit(most).toList(), roads.size() > most || !queue.isEmpty());
  }

  /** Is shown an edge, as a {@link RoadFilter} is. */
  public interface SegmentVisitor {
    void visit(long tail, long head, Located from, Located to);
  }

  /** Every loaded edge between two nodes that touches a box, whatever traffic has made of it. */
  public void visitSegments(Box box, SegmentVisitor visitor) {
    var queue = new ArrayDeque<>(List.of(new Subtree(root, 0)));
    while (!queue.isEmpty()) {
      Shape shape = tables.shape(queue.remove().cell());
      EdgeVisitor.visit(
          shape,
          tables.weights(shape.cell()),
          (tail, head, _, loaded) -> {
            if (loaded < 0 || tables.phantoms().endAny(tail, head)) return;
            Located from = spot(tail);
            Located to = spot(head);
            if (from.id() != to.id() && box.touches(from, to)) visitor.visit(tail, head, from, to);
          });
      queue.addAll(childrenIn(shape, box));
    }
  }

  private List<Subtree> childrenIn(Shape shape, Box box) {
    Places places = tables.places(shape.cell());
    long[] children = shape.children().cells();
    return IntStream.range(0, children.length)
        .filter(c -> mayHaveRoadsIn(box, shape, c, Box.at(places.boxes(), c)))
        .mapToObj(c -> new Subtree(children[c], places.speeds()[c]))
        .toList();
  }

  /** A child's own box may lack the far ends of its edges, which are on its boundary. */
  private boolean mayHaveRoadsIn(Box box, Shape parent, int child, Box own) {
    Shape.Children children = parent.children();
    Phantoms phantoms = tables.phantoms();
    Box whole = own;
    for (int i = 0; i < children.real()[child] && !box.meets(whole); i++) {
      long vertex = parent.vertices()[children.vertices()[children.start()[child] + i]];
      if (!phantoms.has(vertex)) {
        Located end = spot(vertex);
        whole = whole.union(Box.of(end.longitude(), end.latitude()));
      }
    }
    return box.meets(whole);
  }

  private void collect(Shape shape, Box box, IntPredicate wantsWeight, Consumer<Road> found) {
    Phantoms phantoms = tables.phantoms();
    EdgeVisitor.visit(
        shape,
        tables.weights(shape.cell()),
        (tail, head, weight, loaded) -> {
          if (wantsWeight.test(weight) && !phantoms.endAny(tail, head)) {
            Road road = new Road(spot(tail), spot(head), weight, loaded);
            if (box.touches(road.from(), road.to()) && tables.standsForSegment(tail, head)) {
              found.accept(road);
            }
          }
        });
  }

  private static float speedOf(Road road) {
    double metres = road.from().metresTo(road.to().longitude(), road.to().latitude());
    return speed(metres, road.loaded() < 0 ? road.weight() : road.loaded());
  }
}
