package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import meridian.index.load.Upload;
import meridian.rules.Annotations;
import meridian.rules.Catalog;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;

/**
 * Makes a map's cells close just the edges of the listed incidents. A loss of data may have taken
 * the list back and not the cells, or the reverse, and a failed task may have held a block.
 */
record IncidentRepair(Space space, Mirror mirror, Catalog map) {
  private static final long[] NO_EDGES = {};

  /** The mirror must have seen the map. */
  void run() {
    Map<Long, Set<Long>> holders = cellsByIncident();
    Map<Long, long[]> listed = edgesByIncident();
    Set<Long> due = new TreeSet<>(holders.keySet());
    due.addAll(listed.keySet());
    while (!due.isEmpty()) {
      Map<Long, long[]> before = listed;
      new Upload(space.async()::write, 1)
          .all(
              due.stream()
                  .map(id ->
                      restated(
                          id,
                          before.getOrDefault(id, NO_EDGES),
                          holders.getOrDefault(id, Set.of()))));
      // The rules pass over an incident that a feed has changed meanwhile.
      Map<Long, long[]> after = edgesByIncident();
      due.removeIf(id -> Arrays.equals(before.get(id), after.get(id)));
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

  private Map<Long, long[]> edgesByIncident() {
    return space
        .scan(Match.of(Incident.class))
        .collect(Collectors.toMap(Incident::id, Incident::ends));
  }

  private IncidentReport.Restated restated(long id, long[] ends, Set<Long> holders) {
    return new IncidentReport.Restated(
        new IncidentBlocks(mirror, map).of(id, ends),
        ends,
        holders.stream().mapToLong(Long::longValue).toArray());
  }
}
