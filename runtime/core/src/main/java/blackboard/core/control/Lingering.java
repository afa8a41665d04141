package blackboard.core.control;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import blackboard.core.control.ControlState.Forgotten;
import blackboard.wire.control.ControlReply.History;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * A space's programs before its last ten. A keyed call is repeated in the form that its first
 * attempt's program gave it, so they stay for as long as a key does. The leader times that, and a
 * new one starts again.
 */
final class Lingering {
  /** Of all spaces together. */
  private static final long MOST_BYTES = 32 << 20;

  /** A program counts as no less, which bounds their number too. */
  private static final long LEAST_BYTES = 128 << 10;

  private Map<Forgotten, Long> sinceMillis = Map.of();

  /** By space, oldest first. */
  static Map<Integer, List<SpaceSpec>> in(List<SpaceSpec> history) {
    var bySpace = history.stream().collect(groupingBy(SpaceSpec::id, TreeMap::new, toList()));
    bySpace.values().removeIf(all -> all.size() <= History.LASTING);
    bySpace.replaceAll((_, all) -> all.subList(0, all.size() - History.LASTING));
    return bySpace;
  }

  /** Removes what does not fit, from the space that has the most. */
  static void bound(List<SpaceSpec> history, List<KeptJar> jars) {
    Map<String, Integer> jarBytes = new HashMap<>();
    jars.forEach(jar -> jarBytes.put(jar.program, jar.sizeBytes));
    ToLongFunction<SpaceSpec> size =
        it ->
            Math.max(
                LEAST_BYTES, (long) it.layout().length + jarBytes.getOrDefault(it.program(), 0));
    ToLongFunction<List<SpaceSpec>> total = all -> all.stream().mapToLong(size).sum();
    for (var spaces = in(history).values();
        spaces.stream().mapToLong(total).sum() > MOST_BYTES;
        spaces = in(history).values()) {
      history.remove(Collections.max(spaces, Comparator.comparingLong(total)).getFirst());
    }
  }

  /** Those whose time is over. */
  List<Forgotten> due(List<SpaceSpec> history, long nowMillis) {
    Map<Forgotten, Long> next = new HashMap<>();
    List<Forgotten> due = new ArrayList<>();
    for (SpaceSpec spec : in(history).values().stream().flatMap(List::stream).toList()) {
      var it = new Forgotten(spec.id(), spec.revision());
      long since = sinceMillis.getOrDefault(it, nowMillis);
      next.put(it, since);
      if (nowMillis - since > Timings.KEEP_SHARED_ID_MILLIS) {
        due.add(it);
      }
    }
    sinceMillis = next;
    return due;
  }
}
