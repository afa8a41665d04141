package meridian.osm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Columns;
import meridian.graph.Plane;
import meridian.graph.RecordList;
import meridian.graph.SpatialGraph;

/** Turns restrictions of every form into one: the sequences of segments that no car may drive. */
final class Bans {
  /** The nodes of a restricted movement; the last is -1 if it leads off the roads for cars. */
  private record Movement(int from, List<Integer> via, int to) {}

  private final PlacedRestriction placed;
  private final Network network;
  private final SpatialGraph graph;
  private final Runs runs;

  private Bans(PlacedRestriction placed, Network network, Runs runs) {
    this.placed = placed;
    this.network = network;
    this.graph = network.graph;
    this.runs = runs;
  }

  /** Uses up the restrictions. */
  static Runs of(
      RecordList<PlacedRestriction> restrictions, Network network, Columns columns, Report report) {
    var runs = new Runs(network.graph.edgeCount(), columns);
    for (int index = 0; index < restrictions.size(); index++) {
      new Bans(restrictions.get(index), network, runs).banAll(report);
    }
    restrictions.discard();
    return runs;
  }

  private void banAll(Report report) {
    List<Movement> movements = movements(placed.rule());
    if (movements.isEmpty()) {
      report.leftOut(
          "turn restrictions whose members are no route that a car could take",
          "relation " + placed.id());
    }
    movements.forEach(movement -> ban(movement, placed.rule().isOnly(), movements));
  }

  private List<Movement> movements(Restriction rule) {
    List<Movement> all = new ArrayList<>();
    for (long fromWay : rule.from()) {
      for (List<Integer> via : vias(rule, fromWay)) {
        // Where the only way on is beyond the extract, the others are still forbidden.
        boolean leadsOff =
            rule.isOnly()
                && rule.to().length > 0
                && Arrays.stream(rule.to()).allMatch(way -> leadsOff(way, via.getLast()));
        List<Movement> found = new ArrayList<>();
        for (int from : neighbours(fromWay, via.getFirst())) {
          if (leadsOff) {
            found.add(new Movement(from, via, -1));
          }
          for (long toWay : rule.to()) {
            for (int to : neighbours(toWay, via.getLast())) {
              found.add(new Movement(from, via, to));
            }
          }
        }
        // Ways should end at the junction. If one runs through it, the kind says which part counts.
        boolean whole = rule.from().length > 1 || rule.to().length > 1;
        List<Movement> fitting = found.stream().filter(m -> fits(m, rule.kind())).toList();
        all.addAll(whole || fitting.isEmpty() ? found : fitting);
      }
    }
    all.removeIf(movement -> segments(movement).contains(-1L));
    return all;
  }

  private List<Integer> vertices(long way) {
    return Objects.requireNonNull(placed.lines().get(way));
  }

  private boolean leadsOff(long way, int vertex) {
    List<Integer> line = vertices(way);
    return line.isEmpty() || (line.contains(vertex) && neighbours(way, vertex).isEmpty());
  }

  private List<Integer> neighbours(long way, int vertex) {
    List<Integer> line = vertices(way);
    return IntStream.range(0, line.size())
        .filter(i -> line.get(i) == vertex)
        .flatMap(i -> IntStream.of(i - 1, i + 1))
        .filter(i -> i >= 0 && i < line.size())
        .mapToObj(line::get)
        .filter(other -> other >= 0 && other != vertex)
        .distinct()
        .toList();
  }

  /** Each way in which the via members could be driven, as vertices. */
  private List<List<Integer>> vias(Restriction rule, long fromWay) {
    Stream<List<Integer>> vias;
    if (rule.viaWays().length > 0) {
      vias = vertices(fromWay).stream().distinct().map(start -> chain(start, rule.viaWays()));
    } else if (rule.viaNodes().length > 0) {
      vias = Stream.of(placed.via());
    } else {
      List<Integer> shared = new ArrayList<>(vertices(fromWay));
      shared.retainAll(rule.to().length == 1 ? vertices(rule.to()[0]) : List.of());
      vias = shared.size() == 1 ? Stream.of(shared) : Stream.empty();
    }
    return vias.filter(via -> !via.isEmpty() && !via.contains(-1)).toList();
  }

  /** Joins ways end to end, whatever their order and direction; empty if they do not join. */
  private List<Integer> chain(int start, long[] ways) {
    List<Integer> chain = new ArrayList<>(List.of(start));
    List<List<Integer>> left =
        new ArrayList<>(Arrays.stream(ways).mapToObj(this::vertices).toList());
    while (!left.isEmpty()) {
      int end = chain.getLast();
      List<Integer> next =
          left.stream()
              .filter(way -> !way.isEmpty() && (way.getFirst() == end || way.getLast() == end))
              .findFirst()
              .orElse(List.of());
      if (next.isEmpty()) {
        return next;
      }
      left.remove(next);
      for (int vertex : next.getFirst() == end ? next : next.reversed()) {
        if (vertex != chain.getLast()) {
          chain.add(vertex);
        }
      }
    }
    return chain;
  }

  /** The segments of a movement, with -1 for one that may not be driven. */
  private List<Long> segments(Movement movement) {
    List<Integer> nodes = new ArrayList<>(movement.via());
    nodes.addFirst(movement.from());
    if (movement.to() >= 0) {
      nodes.add(movement.to());
    }
    return IntStream.range(1, nodes.size())
        .mapToObj(i -> graph.edge(nodes.get(i - 1), nodes.get(i)))
        .toList();
  }

  private boolean fits(Movement movement, String kind) {
    if (movement.to() < 0) {
      return true;
    }
    double turn =
        heading(movement.via().getLast(), movement.to())
            - heading(movement.from(), movement.via().getFirst());
    double leftward = Math.toDegrees(Math.IEEEremainder(turn, 2 * Math.PI));
    return switch (kind.substring(kind.indexOf('_') + 1)) {
      case "left_turn" -> leftward > 0 && movement.from() != movement.to();
      case "right_turn" -> leftward < 0 && movement.from() != movement.to();
      case "u_turn" -> Math.abs(leftward) > 135;
      case "straight_on" -> Math.abs(leftward) < 90;
      default -> true;
    };
  }

  private double heading(int from, int to) {
    Plane at = graph.order().plane();
    double east =
        (at.x().intAt(to) - at.x().intAt(from))
            * Math.cos(Math.toRadians(at.y().intAt(from) / 1e6));
    return Math.atan2(at.y().intAt(to) - at.y().intAt(from), east);
  }

  /** An "only" bans each way of straying from all of its movements. */
  private void ban(Movement movement, boolean only, List<Movement> all) {
    List<Long> segments = segments(movement);
    if (!only) {
      runs.ban(segments);
      banDrivingToAndFro(movement.via(), segments);
      return;
    }
    for (int driven = 1; driven <= movement.via().size(); driven++) {
      int node = movement.via().get(driven - 1);
      for (long edge = graph.first(node); edge < graph.first(node + 1); edge++) {
        List<Long> tried = new ArrayList<>(segments.subList(0, driven));
        tried.add(edge);
        if (all.stream().map(this::segments).noneMatch(allowed -> begins(allowed, tried))) {
          runs.ban(tried);
        }
      }
    }
  }

  /**
   * A car that has turned round on the via ways may not turn round on them again, even at a
   * closure. It would be where it was before, but would have forgotten the ban.
   */
  private void banDrivingToAndFro(List<Integer> via, List<Long> segments) {
    for (int first = 1; first < via.size(); first++) {
      List<Long> driven = new ArrayList<>(segments.subList(0, first + 1));
      for (int at = first; at > 0 && mayTurnRoundAt(via.get(first)); at--) {
        long back = graph.edge(via.get(at), via.get(at - 1));
        if (back < 0) {
          break;
        }
        driven.add(back);
        runs.ban(Stream.concat(driven.stream(), Stream.of(segments.get(at))).toList());
      }
    }
  }

  private boolean mayTurnRoundAt(int node) {
    return network.isTurningPlace(node) || network.isBarrier(node);
  }

  private static boolean begins(List<Long> whole, List<Long> start) {
    return whole.size() >= start.size() && whole.subList(0, start.size()).equals(start);
  }
}
