package meridian.bench;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import meridian.generate.Lookup;

/** What one thread, or several drivers, measured of their lookups. */
final class LookupDelays {
  /** The same, to be sent as JSON. */
  record Packed(
      Map<Lookup.Kind, Latencies.Packed> byKind,
      List<Latencies.Packed> bySecond,
      Latencies.Packed lateness) {}

  private final Map<Lookup.Kind, Latencies> byKind = new EnumMap<>(Lookup.Kind.class);
  private final Latencies ofWarmUp = new Latencies();
  final Timeline timeline;

  /** How long after it was due each lookup was sent, which is part of its delay. */
  final Latencies lateness = new Latencies();

  LookupDelays(int seconds) {
    timeline = new Timeline(seconds);
  }

  /** The warm-up's go where nobody reads them, so that this code is compiled before it counts. */
  void add(Lookup.Kind kind, double due, double delay) {
    (due < 0 ? ofWarmUp : of(kind)).add(delay, 1);
    timeline.add(due, delay, 1);
  }

  void add(Packed other) {
    other.byKind().forEach((kind, delays) -> of(kind).add(delays));
    timeline.add(other.bySecond());
    lateness.add(other.lateness());
  }

  Packed packed() {
    return new Packed(
        byKind.keySet().stream().collect(Collectors.toMap(kind -> kind, kind -> of(kind).packed())),
        timeline.packed(),
        lateness.packed());
  }

  private Latencies of(Lookup.Kind kind) {
    return byKind.computeIfAbsent(kind, _ -> new Latencies());
  }

  Latencies.Summary summary(Predicate<Lookup.Kind> kinds) {
    var sum = new Latencies();
    byKind.keySet().stream().filter(kinds).forEach(kind -> sum.add(of(kind)));
    return sum.summary();
  }
}
