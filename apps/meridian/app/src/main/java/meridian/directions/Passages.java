package meridian.directions;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.index.Route;
import meridian.index.position.Moves;
import meridian.index.position.Pose;
import meridian.index.position.Snap;

/** The ways in which a car can come to a stop along its route, and leave it again. */
record Passages(Moves moves) {
  /** How welcome a way of leaving is. */
  enum Manner {
    WANTED,
    TURNS_ROUND,

    /** It turns round against the stop's own direction, or where the map bans that. */
    FORCED
  }

  record Departure(Pose pose, Manner manner) {}

  /** One for each copy that the car can come to, since each may allow other ways on. */
  List<Pose> arrivals(Snap stop) {
    Stream<Pose> sides =
        stop.isNode()
            ? Arrays.stream(moves.neighbours(stop.to()))
                .mapToObj(from -> Pose.driving(stop, from, stop.to()))
            : stop.isDirected()
                ? Stream.of(Pose.at(stop))
                : Stream.of(
                    Pose.driving(stop, stop.from(), stop.to()),
                    Pose.driving(stop, stop.to(), stop.from()));
    return sides
        .filter(pose -> moves.isOpen(pose.facing().behind(), pose.facing().ahead()))
        .flatMap(pose ->
            moves.heads(pose.facing().behind(), pose.facing().ahead()).mapToObj(pose::withCopy))
        .toList();
  }

  List<Departure> departures(Pose arrival, boolean straight) {
    var onward = new Departure(arrival, Manner.WANTED);
    if (arrival.copy() == Pose.ANY_COPY) {
      return List.of(onward);
    }
    return Stream.concat(
            arrival.place().isNode() ? byOtherArms(arrival) : Stream.of(onward),
            back(arrival, straight).stream())
        .toList();
  }

  private Stream<Departure> byOtherArms(Pose arrival) {
    return Arrays.stream(moves.neighbours(arrival.facing().ahead()))
        .filter(next -> next != arrival.facing().behind())
        .mapToObj(next -> turned(arrival, next))
        .flatMap(Optional::stream)
        .map(pose -> new Departure(pose, Manner.WANTED));
  }

  private Optional<Departure> back(Pose arrival, boolean straight) {
    Snap stop = arrival.place();
    long behind = arrival.facing().behind();
    long ahead = arrival.facing().ahead();
    if (!moves.isOpen(ahead, behind)) {
      return Optional.empty();
    }
    Optional<Pose> allowed = turned(arrival, behind);
    boolean forced = stop.isDirected() || (stop.isNode() && allowed.isEmpty());
    return Optional.of(
        new Departure(
            allowed.orElse(Pose.driving(stop, ahead, behind)),
            forced ? Manner.FORCED : straight ? Manner.TURNS_ROUND : Manner.WANTED));
  }

  /** The car on the segment from the node ahead of it to another, if it may go there. */
  private Optional<Pose> turned(Pose car, long next) {
    long node = car.facing().ahead();
    return moves
        .turn(car.copy(), car.facing().behind(), node, next)
        .map(Pose.driving(car.place(), node, next)::withCopy);
  }

  /** How a car arrives by a path that was found for one without a past, if it may take that. */
  Optional<Pose> follow(Pose departure, long[] path, Pose arrival) {
    Optional<Long> copy = Optional.of(departure.copy());
    Optional<Long> pastless = Optional.of(moves.firstHead(path[0], path[1]));
    for (int i = 2; i < path.length && copy.isPresent(); i++) {
      if (copy.equals(pastless)) {
        return Optional.of(arrival);
      }
      copy = moves.next(copy.get(), path[i - 1], path[i]);
      pastless = moves.next(pastless.orElseThrow(), path[i - 1], path[i]);
    }
    return copy.map(last -> arrival.copy() == Pose.ANY_COPY ? arrival : arrival.withCopy(last));
  }

  /** The ways in which a car can drive on from the node ahead of it, where it does not stop. */
  Stream<Pose> pastNextNode(Pose car) {
    long behind = car.facing().behind();
    long ahead = car.facing().ahead();
    Pose there = Pose.driving(Snap.node(ahead), behind, ahead).withCopy(car.copy());
    return departures(there, turningMillis(car).isEmpty()).stream()
        .filter(departure -> departure.manner == Manner.WANTED)
        .map(departure -> car.keepsOn() ? departure.pose : departure.pose.swingingRound());
  }

  /** What it takes to turn round at the node ahead, if the car may. */
  private OptionalInt turningMillis(Pose car) {
    long behind = car.facing().behind();
    long ahead = car.facing().ahead();
    if (moves.next(car.copy(), ahead, behind).isEmpty()) {
      return OptionalInt.empty();
    }
    return car.keepsOn() ? moves.turningPlaces().millis(behind, ahead) : OptionalInt.of(0);
  }

  /** A car's route, given the one from the node ahead of it. */
  Route leadingTo(Pose car, Route rest) {
    long behind = car.facing().behind();
    int weight = moves.weight(behind, car.facing().ahead());
    int turn = rest.path()[1] == behind ? turningMillis(car).orElseThrow() : 0;
    return new Route(
        Piece.millis(weight, Piece.shareFrom(behind, car.facing()), 1) + turn + rest.time(),
        LongStream.concat(LongStream.of(behind), Arrays.stream(rest.path())).toArray(),
        LongStream.concat(LongStream.of(moves.vertex(behind)), Arrays.stream(rest.vertices()))
            .toArray());
  }

  /** Whether the car's copy differs from that of one that starts here. */
  boolean hasPast(Pose car) {
    return car.copy() != Pose.ANY_COPY
        && car.copy() != moves.firstHead(car.facing().behind(), car.facing().ahead());
  }
}
