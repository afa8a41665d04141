package meridian.service;

import static meridian.service.Ladder.Users.CARS;
import static meridian.service.Ladder.Users.TRUCKS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.service.Ladder.Road;
import meridian.service.Ladder.Users;

/** What the manual says of the traffic of a car and a truck. It knows roads, and no spaces. */
final class RoadModel {
  /** A weight of 0 is the map's own. */
  private record State(int weight, boolean closed) {
    static final State FREE = new State(0, false);

    State after(String word) {
      return switch (word) {
        case "closed" -> new State(weight, true);
        case "open" -> new State(weight, false);
        case "reset" -> FREE;
        default -> new State(Integer.parseInt(word), false);
      };
    }
  }

  Ladder car = Ladder.RELEASED;
  Ladder truck = Ladder.RELEASED;
  final Map<String, Road> incidents = new HashMap<>();

  /** Those whose ids the car has since given to other roads. */
  final Map<String, Road> former = new HashMap<>();

  private final Map<Road, State> states = new HashMap<>();
  private final Map<Road, State> added = new HashMap<>();

  /** Ids mean the car's road if it has one. */
  Optional<Road> meant(int number) {
    return car.road(number, CARS).or(() -> truck.road(number, TRUCKS));
  }

  /** Returns whether the row is accepted. */
  boolean row(int number, String word, boolean add) {
    Road cars = car.named(number);
    Optional<Road> meant = meant(number).or(() -> keptForALaterMap(number));
    meant.ifPresent(road -> set(road, states.getOrDefault(road, State.FREE).after(word)));
    boolean reaches = add || (meant.equals(Optional.of(cars)) && added.containsKey(cars));
    if (reaches && car.road(number, CARS).isEmpty()) {
      added.put(cars, added.getOrDefault(cars, State.FREE).after(word));
      added.values().removeIf(it -> it.weight == 0);
    }
    return add || meant.isPresent();
  }

  boolean isBetweenMaps(int number) {
    return meant(number).isEmpty() && keptForALaterMap(number).isPresent();
  }

  private Optional<Road> keptForALaterMap(int number) {
    return states.keySet().stream().filter(it -> it.number() == number).findAny();
  }

  /** Of the roads with the same ids that the car lacks, only the last to get traffic has any. */
  private void set(Road road, State state) {
    if (!isCars(road)) states.keySet().removeIf(it -> it.number() == road.number() && !isCars(it));
    states.put(road, state);
    states.values().removeIf(State.FREE::equals);
  }

  private boolean isCars(Road road) {
    return car.road(road.number(), CARS).equals(Optional.of(road));
  }

  List<Integer> addedEdges() {
    return added.keySet().stream().map(Road::number).sorted().toList();
  }

  void switchCar(Ladder next) {
    Map<Road, State> had = new HashMap<>(states);
    had.keySet().removeIf(it -> !isCars(it));
    car = next;
    had.forEach(this::set);
    incidents.forEach((name, road) -> {
      if (!car.named(road.number()).equals(road)) former.put(name, road);
    });
    incidents.keySet().removeAll(former.keySet());
  }

  void end(String incident) {
    incidents.remove(incident);
    former.remove(incident);
  }

  void forgetRoadsOfNoMap() {
    former.values().removeIf(it -> !truck.road(it.number(), TRUCKS).equals(Optional.of(it)));
    states
        .keySet()
        .removeIf(it -> !isCars(it) && !truck.road(it.number(), TRUCKS).equals(Optional.of(it)));
  }

  /** As {@code GET /v1/traffic} lists them. */
  List<String> rows(Users who) {
    List<String> rows = new ArrayList<>();
    for (int number = 0; number < Ladder.RUNGS; number++) {
      Ladder map = who == CARS ? car : truck;
      Road road = map.named(number);
      State state =
          map.road(number, who).isPresent()
              ? states.getOrDefault(road, State.FREE)
              : who == CARS ? added.get(road) : null;
      if (state != null
          && (state.closed
              || incidents.containsValue(road)
              || (who == TRUCKS && former.containsValue(road)))) {
        rows.add("[%s,\"closed\"]".formatted(Ladder.ends(number)));
      } else if (state != null && state.weight > 0) {
        rows.add("[%s,%d]".formatted(Ladder.ends(number), state.weight));
      }
    }
    return rows;
  }
}
