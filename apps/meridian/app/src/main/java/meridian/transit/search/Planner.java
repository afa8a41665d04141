package meridian.transit.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.transit.network.Footways;
import meridian.transit.network.Live;
import meridian.transit.network.Position;
import meridian.transit.search.Journey.Leg;
import meridian.transit.search.Rounds.Hop;

/** Answers one rider's questions from one run. */
public final class Planner {
  /** A way between two ends without a ride. {@code way} leads to {@code to}. */
  public record Direct(Access way, Spot to) {}

  private final Live live;
  private final Terms terms;

  public Planner(Live live, Terms terms) {
    this.live = live;
    this.terms = terms;
  }

  /** The quickest walk between two ends. Between two positions, it has at most so many metres. */
  public Optional<Direct> direct(End from, End to, int limit) {
    if (!from.spot().isStop() && !to.spot().isStop()) {
      Position start = from.spot().position();
      Position end = to.spot().position();
      if (start.metresTo(end) > limit) return Optional.empty();
      int metres = terms.footways().metres(start, List.of(end), limit)[0];
      return metres > limit
          ? Optional.empty()
          : Optional.of(
              new Direct(
                  new Access(from.spot(), Access.Mode.WALK, Footways.seconds(metres)), to.spot()));
    }
    List<Direct> ways = new ArrayList<>();
    from.stops()
        .forEach((stop, first) -> {
          Access last = to.stops().get(stop);
          if (last != null && last.mode() == Access.Mode.NONE) {
            ways.add(new Direct(first, last.from()));
          } else if (last != null && first.mode() == Access.Mode.NONE) {
            ways.add(
                new Direct(new Access(first.from(), last.mode(), last.seconds()), last.from()));
          }
        });
    return ways.stream().min(Comparator.comparingInt(it -> it.way().seconds()));
  }

  /**
   * For each number of changes, the journey that arrives first, if it beats those with fewer. Of
   * those that arrive together, it is the last to leave. Backward, all that is turned round.
   *
   * @param instant the earliest departure, or backward the latest arrival
   * @param seconds the most between that and the journey's other end
   */
  public List<Journey> journeys(
      End from, End to, Optional<Direct> direct, boolean forward, long instant, int seconds) {
    End goal = forward ? to : from;
    int bound = seconds + 1;
    List<Journey> found = new ArrayList<>();
    if (direct.isPresent() && direct.get().way().seconds() < bound) {
      Access way = direct.get().way();
      bound = way.seconds();
      long departure = forward ? instant : instant - bound;
      found.add(
          new Journey(
              departure, departure + bound, way(way, way.from(), direct.get().to(), departure)));
    }
    // A goal that nothing serves would have the search go through the whole network.
    long latest = forward ? instant + bound : instant - bound;
    if (!new Rounds(live, terms, !forward, latest, goal, bound + 1).canRide()) return found;

    var rounds = new Rounds(live, terms, forward, instant, forward ? from : to, bound);
    for (Finish finish : finishes(rounds, goal, bound, terms.mostChanges() + 1)) {
      Rounds back = rounds.turnedRound(terms, goal, finish.time());
      Hop hop =
          finishes(back, forward ? from : to, finish.time() + 1, finish.rides()).getLast().hop();
      if (finish.rides() == 1) found.clear();
      found.add(journey(hop, from, to, !forward));
    }
    return found;
  }

  /** The last ride to a goal, and the time of getting there. */
  private record Finish(Hop hop, int rides, int time) {}

  /** For each number of rides, the quickest way to the goal, if it beats those with fewer. */
  private List<Finish> finishes(Rounds rounds, End goal, int bound, int mostRides) {
    List<Finish> found = new ArrayList<>();
    int best = bound;
    for (int rides = 1; rides <= mostRides; rides++) {
      Hop winner = null;
      for (Hop hop : rounds.next()) {
        Access last = goal.stops().get(stopOf(hop));
        if (last != null && hop.time() + last.seconds() < best) {
          best = hop.time() + last.seconds();
          winner = hop;
        }
      }
      if (winner != null) {
        found.add(new Finish(winner, rides, best));
        rounds.lowerBound(best);
      }
    }
    return found;
  }

  /** For each stop that a ride reaches within so many seconds, the least that it takes. */
  public Map<Integer, Integer> reach(End start, boolean forward, long instant, int seconds) {
    Map<Integer, Integer> reached = new HashMap<>();
    var rounds = new Rounds(live, terms, forward, instant, start, seconds + 1);
    for (int changes = 0; changes <= terms.mostChanges(); changes++) {
      rounds.next().forEach(hop -> reached.merge(stopOf(hop), hop.time(), Math::min));
    }
    return reached;
  }

  private int stopOf(Hop hop) {
    return live.network.berths.stop(hop.berth());
  }

  private Journey journey(Hop last, End from, End to, boolean forward) {
    List<Hop> backward = Stream.iterate(last, Objects::nonNull, Hop::before).toList();
    List<Hop> hops = forward ? backward.reversed() : backward;
    List<Journey.Ride> rides = hops.stream().map(this::ride).toList();

    Journey.Ride first = rides.getFirst();
    Access start = Objects.requireNonNull(from.stops().get(first.from().stop()));
    List<Leg> legs =
        new ArrayList<>(
            way(start, start.from(), first.from(), first.departure() - start.seconds()));
    legs.add(first);
    for (int i = 1; i < rides.size(); i++) {
      Journey.Ride before = rides.get(i - 1);
      Journey.Ride next = rides.get(i);
      if (before.to().stop() != next.from().stop()) {
        int seconds =
            forward
                ? hops.get(i).ready() - hops.get(i - 1).time()
                : hops.get(i - 1).ready() - hops.get(i).time();
        legs.add(
            new Journey.Way(
                before.to(),
                next.from(),
                Access.Mode.WALK,
                before.arrival(),
                before.arrival() + seconds));
      }
      legs.add(next);
    }
    Journey.Ride end = rides.getLast();
    Access finish = Objects.requireNonNull(to.stops().get(end.to().stop()));
    legs.addAll(way(finish, end.to(), finish.from(), end.arrival()));
    return new Journey(legs.getFirst().departure(), legs.getLast().arrival(), legs);
  }

  private static List<Leg> way(Access way, Spot from, Spot to, long departure) {
    return way.mode() == Access.Mode.NONE
        ? List.of()
        : List.of(new Journey.Way(from, to, way.mode(), departure, departure + way.seconds()));
  }

  private Journey.Ride ride(Hop hop) {
    int board = Math.min(hop.enter(), hop.leave());
    int alight = Math.max(hop.enter(), hop.leave());
    return new Journey.Ride(
        spot(hop, board),
        spot(hop, alight),
        hop.course(),
        hop.run(),
        hop.convoy().dayStart(),
        board,
        alight);
  }

  private Spot spot(Hop hop, int call) {
    return Spot.of(live.network.berths.stop(hop.course().berths()[call]), live.network.stops);
  }
}
