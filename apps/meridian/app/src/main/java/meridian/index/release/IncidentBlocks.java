package meridian.index.release;

import blackboard.client.Mirror;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import meridian.index.MissingRowException;
import meridian.index.Nodes;
import meridian.index.Tables;
import meridian.index.traffic.TrafficRows;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;

/** Makes the blocks of listed incidents for a map, which the mirror's latest run must have. */
record IncidentBlocks(Mirror mirror, Catalog map) {
  /** Each may lie in a cell of its own, and all those must fit in the loader's heap. */
  static final int EDGES_AT_ONCE = 1000;

  IncidentReport of(long id, long[] ends) {
    List<Change> blocks = new ArrayList<>();
    for (long[] some : inParts(ends, EDGES_AT_ONCE)) {
      blocks.addAll(
          Release.read(
              CompletableFuture.completedFuture(mirror.latest()),
              view ->
                  blocks(
                      new TrafficRows(new Nodes(new Tables.Mirrored(view), map), _ -> true),
                      id,
                      some)));
    }
    long[] cells = blocks.stream().mapToLong(Change::cell).distinct().toArray();
    return new IncidentReport(map.map(), new Incident(id, "", new long[0], 0, cells, 0), blocks);
  }

  /** A loss of data may have taken an edge's cell, which leaves nothing to close there. */
  private static List<Change> blocks(TrafficRows rows, long id, long[] ends) {
    try {
      return rows.blocksOfListed(id, ends).blocks();
    } catch (MissingRowException _) {
      return ends.length == 2
          ? List.of()
          : inParts(ends, 1).stream().flatMap(edge -> blocks(rows, id, edge).stream()).toList();
    }
  }

  static List<long[]> inParts(long[] ends, int edges) {
    return IntStream.iterate(0, first -> first < ends.length, first -> first + 2 * edges)
        .mapToObj(
            first -> Arrays.copyOfRange(ends, first, Math.min(ends.length, first + 2 * edges)))
        .toList();
  }
}
