package blackboard.check;

import blackboard.check.ReferenceSpace.Place;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a trigger that fired before an older one of its rule and key, though that could have fired
 * in its place. A trace shows age only among one sender's tuples, and cannot tell equal ones apart.
 * Nor does it show that a tuple is parked or leased until it returns, so an overtaken trigger
 * counts only once it fires without having returned.
 */
final class KeyOrder {
  /** Of the older triggers that wait, so many are tried at each firing. */
  private static final int MOST_TRIED = 16;

  private record Stream(Place place, int partition, boolean fromClient) {}

  private record Overtaking(String rule, Value by) {}

  private final Schema schema;
  private final ReferenceSpace space;
  private final Set<Value> seen = new HashSet<>();
  private final Map<Value, Stream> streamOf = new HashMap<>();

  /** Each stream's tuples that are still there, oldest first, with the step that sent them. */
  private final Map<Stream, Map<Value, Long>> waiting = new HashMap<>();

  private final Map<Value, Overtaking> overtaken = new HashMap<>();

  /** Each partition's last step that may have changed a key, and that may have filled a table's. */
  private final Map<Place, Map<Integer, Long>> changed = new HashMap<>();

  private final Map<Place, Map<Integer, Long>> filled = new HashMap<>();
  private long step;

  KeyOrder(Schema schema, ReferenceSpace space) {
    this.schema = schema;
    this.space = space;
  }

  void sent(Value value, int partition, boolean fromClient) {
    step++;
    note(changed, space.placeOf(value), partition);
    if (!value.typeIn(schema).isBag()) {
      touch(space.placeOf(value), partition);
    } else if (seen.add(value)) {
      var stream = new Stream(space.placeOf(value), partition, fromClient);
      streamOf.put(value, stream);
      waiting.computeIfAbsent(stream, _ -> new LinkedHashMap<>()).put(value, step);
    } else {
      excuse(value);
    }
  }

  void removed(Value value, int partition) {
    step++;
    note(changed, space.placeOf(value), partition);
    excuse(value);
  }

  /** Leaves out a tuple that is gone, or that may have been unable to fire. */
  void excuse(Value value) {
    overtaken.remove(value);
    Stream stream = streamOf.remove(value);
    if (stream != null) {
      tuplesOf(stream).remove(value);
    }
  }

  /** Notes a firing before it is replayed. Returns the younger trigger that overtook it, if any. */
  Optional<String> fires(
      Schema revision,
      RuleDef rule,
      Value trigger,
      List<List<Value>> chosen,
      int stage,
      int partition) {
    var firing = new ReferenceTask(revision, rule, trigger, space);
    List<Place> named = firing.wholePlaces();
    Stream stream = streamOf.get(trigger);
    if (stream != null && rule.keepsOrder() && !rule.isTimed() && rule.leastDeliveries() == 0) {
      tuplesOf(stream).entrySet().stream()
          .takeWhile(older -> !older.getKey().equals(trigger))
          .limit(MOST_TRIED)
          .filter(older -> {
            var task = new ReferenceTask(revision, rule, older.getKey(), space);
            return couldFire(task, chosen, stage)
                && task.wholePlaces().stream()
                    .allMatch(it ->
                        named.contains(it) || lastNews(rule, it, partition) < older.getValue());
          })
          .forEach(
              older -> overtaken.putIfAbsent(older.getKey(), new Overtaking(rule.name(), trigger)));
    }
    Optional<String> overtaker =
        Optional.ofNullable(overtaken.get(trigger))
            .filter(it -> it.rule.equals(rule.name()))
            .map(it -> "the younger " + it.by.decode(schema));
    removed(trigger, partition);
    for (int i = 0; i < chosen.size(); i++) {
      switch (rule.inputs().get(i).kind()) {
        case TAKE, TAKE_ANY, GATHER -> chosen.get(i).forEach(it -> removed(it, partition));
        case READ, ALL, EXISTING, SLOT, ROWS -> {}
      }
    }
    step++;
    firing.tablePlaces().forEach(place -> touch(place, partition));
    return overtaker;
  }

  /** With the very tuples that the younger one got, since others may still be on their way. */
  private static boolean couldFire(ReferenceTask task, List<List<Value>> chosen, int stage) {
    try {
      return task.acceptsTrigger() && task.stage() <= stage && task.bind(chosen).isEmpty();
    } catch (RuntimeException _) {
      return false;
    }
  }

  /**
   * Another partition's last step that could have woken a rule's task. Its news may still be on its
   * way, whereas a partition knows of its own steps at once.
   */
  private long lastNews(RuleDef rule, Place place, int partition) {
    return (rule.inputGuard() == null ? filled : changed)
        .getOrDefault(place, Map.of()).entrySet().stream()
            .filter(news -> news.getKey() != partition)
            .mapToLong(Map.Entry::getValue)
            .max()
            .orElse(0);
  }

  private void touch(Place place, int partition) {
    note(changed, place, partition);
    if (space.isEmpty(place)) {
      note(filled, place, partition);
    }
  }

  private void note(Map<Place, Map<Integer, Long>> steps, Place place, int partition) {
    steps.computeIfAbsent(place, _ -> new HashMap<>()).put(partition, step);
  }

  private Map<Value, Long> tuplesOf(Stream stream) {
    return waiting.computeIfAbsent(stream, _ -> new LinkedHashMap<>());
  }
}
