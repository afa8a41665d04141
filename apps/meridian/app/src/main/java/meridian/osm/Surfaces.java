package meridian.osm;

import java.util.Map;

/** How fast a car can go on a road that is not smoothly paved. */
final class Surfaces {
  private static final int NO_LIMIT = Integer.MAX_VALUE;

  /** Even a street that is slow anyway is this much slower with a bad surface. */
  private static final double SHARE_OF_SMOOTH_SPEED = 0.8;

  private Surfaces() {}

  /** The speed on a way, given what it would be on asphalt. The worst of its tags decides. */
  static double kilometresPerHour(Map<String, String> tags, double onAsphalt) {
    int most =
        Math.min(
            bySurface(tags.getOrDefault("surface", "")),
            Math.min(
                bySmoothness(tags.getOrDefault("smoothness", "")),
                byTrackType(tags.getOrDefault("tracktype", ""))));
    return most == NO_LIMIT ? onAsphalt : Math.min(most, onAsphalt * SHARE_OF_SMOOTH_SPEED);
  }

  private static int bySurface(String surface) {
    return switch (surface) {
      case "compacted", "fine_gravel" -> 50;
      case "sett", "gravel", "unpaved" -> 35;
      case "cobblestone", "unhewn_cobblestone", "pebblestone", "grass_paver" -> 25;
      case "dirt", "earth", "ground", "clay", "rock" -> 20;
      case "grass", "sand", "snow", "ice" -> 15;
      case "mud" -> 8;
      default -> NO_LIMIT;
    };
  }

  private static int bySmoothness(String smoothness) {
    return switch (smoothness) {
      case "bad" -> 35;
      case "very_bad" -> 15;
      default -> NO_LIMIT;
    };
  }

  private static int byTrackType(String grade) {
    return switch (grade) {
      case "grade2" -> 35;
      case "grade3" -> 25;
      case "grade4", "grade5" -> 15;
      default -> NO_LIMIT;
    };
  }
}
