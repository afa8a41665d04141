package meridian.directions;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import meridian.graph.Street;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Line;
import meridian.index.position.Located;
import meridian.index.position.Snap;
import meridian.index.street.Junction;
import meridian.index.street.StreetView;

/**
 * A segment that a route drives, or the part of one at a stop.
 *
 * @param from where it starts, with the id of the node at or behind that point
 * @param to where it ends, with the id of the node at or ahead of that point
 * @param vertex one that stands for the first of those nodes
 * @param atNode whether it starts at that node
 * @param live whether its time comes from traffic
 */
public record Piece(
    Located from,
    Located to,
    long vertex,
    boolean atNode,
    long millis,
    boolean live,
    double metres) {
  private Piece(Located from, Located to, long vertex, boolean atNode, long millis, boolean live) {
    this(from, to, vertex, atNode, millis, live, from.metresTo(to.longitude(), to.latitude()));
  }

  /** Their times add up to the route's. A route that goes nowhere has one piece, of no length. */
  public static List<Piece> of(RoadIndex index, Drive drive) {
    long[] ids = drive.route().path();
    long[] vertices = drive.route().vertices();
    StreetView streets = index.streets();
    streets.prefetch(vertices);
    Line line = index.line(drive.route(), drive.from(), drive.to()).orElseThrow();
    int last = ids.length - 1;
    List<Piece> pieces = new ArrayList<>(ids.length);
    Located from = new Located(ids[0], line.longitudes()[0], line.latitudes()[0]);
    for (int i = 0; i < last; i++) {
      var to = new Located(ids[i + 1], line.longitudes()[i + 1], line.latitudes()[i + 1]);
      double begin = i == 0 ? shareFrom(ids[i], drive.from()) : 0;
      double end = i == last - 1 ? shareFrom(ids[i], drive.to()) : 1;
      // A piece of no length still says which way the car faces, and so which turn it takes.
      boolean givesHeading =
          (i == 0 && drive.from().isDirected()) || (i == last - 1 && drive.to().isDirected());
      if (begin < end || givesHeading || (pieces.isEmpty() && i == last - 1)) {
        StreetView.Weight weight = streets.weightBetween(vertices[i], vertices[i + 1]);
        long millis = millis(weight.millis(), begin, end);
        pieces.add(new Piece(from, to, vertices[i], begin == 0, millis, weight.live()));
      }
      from = to;
    }
    return last == 0
        ? List.of(new Piece(from, from, vertices[0], true, 0, false))
        : withTurningTime(index, drive.route(), pieces);
  }

  /** What a route takes beyond its roads' times, it spends in turning round. */
  private static List<Piece> withTurningTime(RoadIndex index, Route route, List<Piece> pieces) {
    long left = route.time() - pieces.stream().mapToLong(Piece::millis).sum();
    if (left == 0) {
      return pieces;
    }
    long[] ids = route.path();
    // A first segment that is not driven at all has no piece.
    int skipped = pieces.getFirst().from.id() == ids[0] ? 0 : 1;
    int[] turns =
        IntStream.range(1, ids.length - 1).filter(i -> ids[i - 1] == ids[i + 1]).toArray();
    for (int turn = 0; left > 0 && turn < turns.length; turn++) {
      int at = turns[turn];
      OptionalInt usual = index.moves().turningPlaces().millis(ids[at - 1], ids[at]);
      long millis = turn == turns.length - 1 ? left : Math.min(left, usual.orElse(0));
      int before = Math.max(0, at - 1 - skipped);
      pieces.set(before, pieces.get(before).plus(millis));
      left -= millis;
    }
    return pieces;
  }

  private Piece plus(long more) {
    return new Piece(from, to, vertex, atNode, millis + more, live);
  }

  /** The pieces of several drives in a row, as if the car had not stopped between them. */
  public static List<Piece> of(RoadIndex index, List<Drive> drives) {
    if (drives.size() == 1) {
      return of(index, drives.getFirst());
    }
    List<Piece> all = new ArrayList<>();
    for (Drive drive : drives) {
      for (Piece next : of(index, drive)) {
        if (!all.isEmpty() && all.getLast().goesNowhere()) {
          all.removeLast();
        }
        if (!all.isEmpty() && all.getLast().isContinuedBy(next)) {
          Piece last = all.removeLast();
          all.add(
              new Piece(
                  last.from,
                  next.to,
                  last.vertex,
                  last.atNode,
                  last.millis + next.millis,
                  last.live));
        } else if (all.isEmpty() || !next.goesNowhere()) {
          all.add(next);
        }
      }
    }
    return all;
  }

  /** How far along its segment a point is from one of that segment's nodes, from 0 to 1. */
  static double shareFrom(long node, Snap point) {
    return point.from() == node ? point.share() : 1 - point.share();
  }

  /** It rounds as a lookup does, so that the parts of a segment add up to the whole. */
  static long millis(int weight, double begin, double end) {
    return Math.round(end * weight) - Math.round(begin * weight);
  }

  public Street street(StreetView streets) {
    Junction junction = streets.junctionAt(vertex);
    return goesNowhere()
        ? streets.at(Snap.node(to.id()))
        : junction.street(junction.armAlong(to.id()));
  }

  private boolean goesNowhere() {
    return from.id() == to.id();
  }

  private boolean isContinuedBy(Piece next) {
    return from.id() == next.from.id() && to.id() == next.to.id();
  }
}
