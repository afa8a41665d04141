package meridian.osm;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a map has that its graph does not, counted by cause, with one example of each. */
final class Report {
  private record Count(long count, String example) {}

  private final Map<String, Count> counts = new TreeMap<>();

  void leftOut(String what, String example) {
    counts.merge(
        what, new Count(1, example), (old, _) -> new Count(old.count() + 1, old.example()));
  }

  List<String> lines() {
    return counts.entrySet().stream()
        .map(entry ->
            "Left out %s: %,d, such as %s"
                .formatted(entry.getKey(), entry.getValue().count(), entry.getValue().example()))
        .toList();
  }
}
