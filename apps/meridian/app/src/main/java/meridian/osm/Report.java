package meridian.osm;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What a map has that its graph does not, counted by cause, with one example of each. */
final class Report {
  private record Count(long count, String example) {}

  private final Map<String, Count> counts = new TreeMap<>();
  private final Set<String> warnings = new TreeSet<>();

  void leftOut(String what, String example) {
    counts.merge(
        what, new Count(1, example), (old, _) -> new Count(old.count() + 1, old.example()));
  }

  void warn(String what) {
    warnings.add("Warning: " + what);
  }

  List<String> lines() {
    Stream<String> leftOut =
        counts.entrySet().stream()
            .map(entry ->
                "Left out %s: %,d, such as %s"
                    .formatted(
                        entry.getKey(), entry.getValue().count(), entry.getValue().example()));
    return Stream.concat(leftOut, warnings.stream()).toList();
  }
}
