package meridian.index.position;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import meridian.index.search.Terminal;

/**
 * The roads around one end of a trip on which its direction matters. The index lets most cars swing
 * round at any node for nothing, so it is searched only between the two ends' gates, where that has
 * ceased to pay. A route that passes no gates is a {@link Meeting}.
 *
 * @param visits in the order of their vertices
 * @param gates the ways out, by the cells that hold them
 */
record Vicinity(List<Visit> visits, List<Gates> gates) {
  /** Some ways out, and the same as a search takes them. */
  record Gates(Terminal terminal, List<Visit> visits) {
    static Gates of(long cell, List<Visit> visits) {
      return new Gates(
          new Terminal(
              cell,
              visits.stream().mapToLong(Visit::vertex).toArray(),
              visits.stream().mapToLong(Visit::cost).toArray(),
              visits.stream().mapToDouble(Visit::metres).toArray()),
          visits);
    }
  }

  /** The ways from a start and to a finish that share their farthest vertex. */
  record Meeting(Visit out, Visit in, long cost) {
    double metres() {
      return out.metres() + in.metres();
    }
  }

  /** Vertices whose names differ only in so many low bits lie near each other. */
  private static final int NEIGHBOURHOOD_BITS = 5;

  Vicinity {
    visits = visits.stream().sorted(Comparator.comparingLong(Visit::vertex)).toList();
  }

  /** That of an end without a direction is just its terminal. */
  static Vicinity of(Trips.Stop end, Moves moves) {
    Terminal terminal = end.terminal();
    Snap point = end.snap();
    List<Visit> visits = new ArrayList<>();
    for (int i = 0; i < terminal.vertices().length; i++) {
      long vertex = terminal.vertices()[i];
      long node = moves.node(vertex);
      long other = point.isNode() ? Visit.NO_NODE : node == point.to() ? point.from() : point.to();
      visits.add(new Visit(vertex, node, other, terminal.times()[i], terminal.metres()[i], null));
    }
    return new Vicinity(visits, List.of(new Gates(terminal, visits)));
  }

  /** Two vicinities that meet have one of these numbers in common. */
  LongStream neighbourhoods() {
    return visits.stream().mapToLong(visit -> visit.vertex() >> NEIGHBOURHOOD_BITS).distinct();
  }

  /** The cheapest route from this start to a finish that stays within the two vicinities. */
  Optional<Meeting> meet(Vicinity finish, TurningPlaces turns) {
    Meeting best = null;
    List<Visit> others = finish.visits;
    int first = 0;
    for (Visit out : visits) {
      while (first < others.size() && others.get(first).vertex() < out.vertex()) {
        first++;
      }
      for (int i = first; i < others.size() && others.get(i).vertex() == out.vertex(); i++) {
        Visit in = others.get(i);
        long cost = out.cost() + in.cost();
        if (best != null && cost >= best.cost) {
          continue;
        }
        OptionalInt turn =
            out.neighbour() == in.neighbour()
                ? turns.millis(out.neighbour(), out.node())
                : OptionalInt.of(0);
        if (turn.isPresent() && (best == null || cost + turn.getAsInt() < best.cost)) {
          best = new Meeting(out, in, cost + turn.getAsInt());
        }
      }
    }
    return Optional.ofNullable(best);
  }
}
