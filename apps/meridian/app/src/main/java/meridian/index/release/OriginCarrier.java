package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import meridian.graph.Origin;
import meridian.index.Standings;
import meridian.index.build.Register;
import meridian.index.load.Permit;
import meridian.rules.Define;
import meridian.rules.Standing;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the next map's origins like the served one's. Those that the load was given replace any of
 * the same name, unless that is defined anew while the load runs.
 */
final class OriginCarrier {
  private final Space space;
  private final long oldMap;
  private final VertexMatching succession;
  private final List<Origin> given;
  private final Map<String, Standing> atStart;
  private Map<String, Standing> served;

  OriginCarrier(Space space, long oldMap, VertexMatching succession, List<Origin> given) {
    this.space = space;
    this.oldMap = oldMap;
    this.succession = succession;
    this.given = given;
    atStart = of(oldMap, space.readAll(Match.of(Standing.class)));
    served = atStart;
  }

  private static Map<String, Standing> of(long map, List<Standing> all) {
    Map<String, Standing> byName = new TreeMap<>();
    for (Standing one : all) {
      if (Standings.isOf(map, one)) {
        byName.put(one.name(), one);
      }
    }
    return byName;
  }

  /** The next map's origins, by the served ones as they were last read. */
  List<Origin> wanted(Leftovers leftovers) {
    Map<String, Origin> wanted = new TreeMap<>();
    given.forEach(origin -> wanted.put(origin.name(), origin));
    served.forEach((name, old) -> {
      if (!wanted.containsKey(name) || !areAlike(old, atStart.get(name))) {
        long[] kept = LongStream.of(old.ids()).filter(succession::keepsVertex).toArray();
        if (kept.length > 0) {
          wanted.put(name, new Origin(name, kept, Standings.origin(old).limit()));
        }
        if (kept.length < old.ids().length) {
          var lost = LongStream.of(old.ids()).filter(id -> !succession.keepsVertex(id));
          leftovers.members(name, lost.boxed().toList(), !wanted.containsKey(name));
        }
      }
    });
    return List.copyOf(wanted.values());
  }

  /** Writes what has changed, and returns whether the next map's origins were right already. */
  boolean catchUp(Register next, Permit permit) {
    List<Standing> all = space.readAll(Match.of(Standing.class));
    served = of(oldMap, all);
    Map<String, Standing> built = new HashMap<>(of(next.map(), all));
    List<Record> changes = new ArrayList<>();
    for (Origin origin : wanted(Leftovers.IGNORED)) {
      Standing standing = next.standing(origin);
      if (!areAlike(standing, built.remove(origin.name()))) {
        changes.add(new Define(standing, next.map()));
      }
    }
    built.keySet().forEach(name -> changes.add(Standings.removal(name, next.map())));
    permit.save(changes);
    return changes.isEmpty();
  }

  private static boolean areAlike(Standing one, @Nullable Standing other) {
    return other != null && one.limit() == other.limit() && Arrays.equals(one.ids(), other.ids());
  }
}
