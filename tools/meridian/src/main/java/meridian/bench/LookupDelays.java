package meridian.bench;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.generate.Lookup;

/** What one thread, or several drivers, measured of their lookups. */
final class LookupDelays {
  /** The same, to be sent as JSON. */
  record Packed(
      Map<Lookup.Kind, Latencies.Packed> byKind,
      Map<Integer, Latencies.Packed> byService,
      List<Latencies.Packed> bySecond,
      Latencies.Packed lateness) {}

  private final Map<Lookup.Kind, Latencies> byKind = new EnumMap<>(Lookup.Kind.class);
  private final Map<Integer, Latencies> byService = new TreeMap<>();
  private final Latencies ofWarmUp = new Latencies();
  final DelaysBySecond timeline;

  /**
   * How long after it was due each lookup was written to a connection. That is part of its delay.
   */
  final Latencies lateness = new Latencies();

  LookupDelays(int seconds) {
    timeline = new DelaysBySecond(seconds);
  }

  /** The warm-up's go where nobody reads them, so that this code is compiled before it counts. */
  void add(Lookup.Kind kind, int service, double due, double delay) {
    (due < 0 ? ofWarmUp : of(kind)).add(delay, 1);
    of(service).add(delay, due < 0 ? 0 : 1);
    timeline.add(due, delay, 1);
  }

  void add(Packed other) {
    other.byKind().forEach((kind, delays) -> of(kind).add(delays));
    other.byService().forEach((service, delays) -> of(service).add(delays));
    timeline.add(other.bySecond());
    lateness.add(other.lateness());
  }

  Packed packed() {
    return new Packed(packed(byKind), packed(byService), timeline.packed(), lateness.packed());
  }

  private static <K> Map<K, Latencies.Packed> packed(Map<K, Latencies> all) {
    return all.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().packed()));
  }

  /** For each of the first so many services. */
  List<Latencies.Summary> byService(int count) {
    return IntStream.range(0, count).mapToObj(service -> of(service).summary()).toList();
  }

  private Latencies of(int service) {
    return byService.computeIfAbsent(service, _ -> new Latencies());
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
