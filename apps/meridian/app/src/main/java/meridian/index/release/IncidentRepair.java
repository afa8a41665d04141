package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import meridian.graph.BadInputException;
import meridian.index.MissingRowException;
import meridian.index.RoadIndex;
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

  void run() {
    Map<Long, Set<Long>> holders = cellsByIncident();
    Map<Long, long[]> listed = edgesByIncident();
    Set<Long> due = new TreeSet<>(holders.keySet());
    due.addAll(listed.keySet());
    while (!due.isEmpty()) {
      Map<Long, long[]> before = listed;
      space.write(
          due.stream()
              .map(id ->
                  restated(
                      id, before.getOrDefault(id, NO_EDGES), holders.getOrDefault(id, Set.of())))
              .toList());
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
    IncidentReport report =
        Release.read(
            mirror,
            view -> {
              RoadIndex index = RoadIndex.of(view);
              return report(index, id, knownEdges(index, ends));
            });
    return new IncidentReport.Restated(
        report, ends, holders.stream().mapToLong(Long::longValue).toArray());
  }

  /** An incident may be older than the map, and the loss may have taken an edge's cell. */
  private static long[] knownEdges(RoadIndex index, long[] ends) {
    var known = new LongArrayList();
    for (int i = 0; i < ends.length; i += 2) {
      try {
        known.add(report(index, 0, Arrays.copyOfRange(ends, i, i + 2)).incident().ends());
      } catch (BadInputException | MissingRowException _) {
        // The map has no such edge to close.
      }
    }
    return known.toArray();
  }

  private static IncidentReport report(RoadIndex index, long id, long[] ends) {
    return (IncidentReport) index.rows(_ -> true).incident(id, "", ends, 0).tuples().getFirst();
  }
}
