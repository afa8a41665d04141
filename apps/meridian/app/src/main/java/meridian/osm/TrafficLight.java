package meridian.osm;

import java.util.Map;
import java.util.Optional;

/** A node where cars may have to wait, by the direction along their way in which it stops them. */
enum TrafficLight {
  FORWARD,
  BACKWARD,
  BOTH;

  /** This is well below a light's mean wait, since the usual speeds allow for some stops. */
  private static final int WAIT_MILLIS = 5000;

  static Optional<TrafficLight> of(Map<String, String> tags) {
    if (!"traffic_signals".equals(tags.get("highway"))) {
      return Optional.empty();
    }
    return Optional.of(
        switch (tags.getOrDefault(
            "traffic_signals:direction", tags.getOrDefault("direction", ""))) {
          case "forward" -> FORWARD;
          case "backward" -> BACKWARD;
          default -> BOTH;
        });
  }

  int waitMillis(boolean forward) {
    return this == (forward ? BACKWARD : FORWARD) ? 0 : WAIT_MILLIS;
  }
}
