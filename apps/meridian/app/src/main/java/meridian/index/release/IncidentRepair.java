package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import meridian.index.load.Upload;
import meridian.rules.Annotations;
import meridian.rules.Catalog;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a map's cells close just the edges of the listed incidents. A loss of data may have taken
 * the list back and not the cells, or the reverse, and a failed task may have held a block.
 *
 * @param closedEnds which of its edges an incident closes in this map
 */
record IncidentRepair(
    Space space, Mirror mirror, Catalog map, Function<Incident, long[]> closedEnds) {
  private static final long[] NO_EDGES = {};

  /** The mirror must have seen the map. */
  void run() {
    Map<Long, Set<Long>> holders = cellsByIncident();
    Map<Long, Incident> listed = incidents();
    Set<Long> due = new TreeSet<>(holders.keySet());
    due.addAll(listed.keySet());
    while (!due.isEmpty()) {
      Map<Long, Incident> before = listed;
      new Upload(space.async()::write, 1)
          .all(
              due.stream()
                  .map(id -> restated(id, before.get(id), holders.getOrDefault(id, Set.of()))));
      // The rules pass over an incident that a feed has changed meanwhile.
      Map<Long, Incident> after = incidents();
      due.removeIf(id -> Arrays.equals(ends(before.get(id)), ends(after.get(id))));
      listed = after;
    }
  }

  private Map<Long, Set<Long>> cellsByIncident() {
    Map<Long, Set<Long>> cells = new HashMap<>();
    space
        .scan(Match.of(Annotations.class))
        .filter(notes -> map.has(notes.cell()))
        .forEach(notes ->
            notes.blocks().stream()
                .flatMap(block -> block.incidents().stream())
                .forEach(id -> cells.computeIfAbsent(id, _ -> new TreeSet<>()).add(notes.cell())));
    return cells;
  }

  private static long[] ends(@Nullable Incident listed) {
    return listed == null ? NO_EDGES : listed.ends();
  }

  private Map<Long, Incident> incidents() {
    return space.scan(Match.of(Incident.class)).collect(Collectors.toMap(Incident::id, it -> it));
  }

  private IncidentReport.Restated restated(long id, @Nullable Incident listed, Set<Long> holders) {
    return new IncidentReport.Restated(
        new IncidentBlocks(mirror, map)
            .of(id, listed == null ? NO_EDGES : closedEnds.apply(listed)),
        ends(listed),
        holders.stream().mapToLong(Long::longValue).toArray());
  }
}
