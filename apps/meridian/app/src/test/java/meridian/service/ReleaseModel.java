package meridian.service;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.service.FeedModel.Edge;

/** What feeds have said, in the file's ids and in km/h, and what the manual lets a release drop. */
final class ReleaseModel {
  private sealed interface Live {}

  private record Speed(int kmh) implements Live {}

  private record Weight(int millis) implements Live {}

  private static final Live STANDSTILL = new Speed(0);

  /** A row that a loader owes. Its time is negative for a closure. */
  record Owed(Edge edge, double millis) {}

  final Map<String, List<Edge>> incidents = new HashMap<>();
  final List<Owed> owed = new ArrayList<>();

  private final Map<Edge, Live> live = new HashMap<>();
  private final Set<Edge> closed = new HashSet<>();
  private ChangingTown town;

  ReleaseModel(ChangingTown town) {
    this.town = town;
  }

  ChangingTown town() {
    return town;
  }

  void speed(Edge edge, int kmh) {
    if (town.has(edge)) {
      live.put(edge, new Speed(kmh));
    }
  }

  void row(Edge edge, String weight) {
    closed.remove(edge);
    switch (weight) {
      case "closed" -> {
        if (exists(edge)) {
          closed.add(edge);
        }
      }
      case "reset" -> live.remove(edge);
      default -> live.put(edge, new Weight(Integer.parseInt(weight)));
    }
  }

  private boolean exists(Edge edge) {
    return town.has(edge) || live.containsKey(edge);
  }

  private double millis(Edge edge, Live said) {
    return switch (said) {
      case Speed(int kmh) -> kmh == 0 ? -1 : town.metres(edge) * 3600 / kmh;
      case Weight(int millis) -> millis;
    };
  }

  /** The time of each edge that traffic has touched, which is negative if it is closed. */
  Map<Edge, Double> times() {
    Map<Edge, Double> times = new HashMap<>();
    live.forEach((edge, said) -> times.put(edge, millis(edge, said)));
    closed.forEach(edge -> times.put(edge, -1.0));
    blocked().forEach(edge -> times.put(edge, -1.0));
    return times;
  }

  private List<Edge> blocked() {
    return incidents.values().stream().flatMap(List::stream).filter(this::exists).toList();
  }

  void switchTo(ChangingTown next) {
    for (Edge edge : times().keySet()) {
      Live said = live.get(edge);
      boolean isGone = !next.has(edge) || !next.keepsEnds(edge, town);
      boolean isResized =
          town.has(edge) && Math.abs(next.metres(edge) / town.metres(edge) - 1) > 0.005;
      if (isGone && blocked().contains(edge)) {
        owed.add(new Owed(edge, -1));
      }
      if (said != null && (isGone || (isResized && !said.equals(STANDSTILL)))) {
        owed.add(new Owed(edge, millis(edge, said)));
        live.remove(edge);
      }
      if (isGone && closed.remove(edge)) {
        owed.add(new Owed(edge, -1));
      }
    }
    incidents.replaceAll(
        (_, edges) -> edges.stream().filter(it -> next.keepsEnds(it, town)).toList());
    town = next;
  }
}
