package meridian.index.release;

import blackboard.client.Mirror;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import meridian.graph.Pace;
import meridian.index.Tables;
import meridian.index.traffic.EdgeCopies;
import meridian.rules.Annotations;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.SideRoad;

/**
 * What one reading of all a map's cells shows.
 *
 * @param digest of the ids of its loaded edges, in whichever cells they lie
 * @param touchedCells those that have traffic
 */
record GraphSurvey(long digest, long[] touchedCells) {
  static final int CELLS_AT_ONCE = 500;

  static GraphSurvey of(Mirror mirror, long[] cells, Pace pace) {
    long digest = 0;
    var touched = new LongArrayList();
    for (long[] some : CellBatches.of(cells, CELLS_AT_ONCE)) {
      GraphSurvey part = Release.readLatest(mirror, view -> of(new Tables.Mirrored(view), some));
      digest += part.digest;
      touched.add(part.touchedCells);
      pace.advance(some.length);
    }
    return new GraphSurvey(digest, touched.toArray());
  }

  private static GraphSurvey of(Tables tables, long[] cells) {
    tables.prefetchCells(cells);
    tables.prefetch(Annotations.class, Arrays.stream(cells).map(Names::key).toArray());
    return new GraphSurvey(
        Arrays.stream(cells).map(cell -> digestOf(tables, tables.shape(cell))).sum(),
        Arrays.stream(cells)
            .filter(cell -> !EdgeCopies.of(tables, new long[] {cell}).weights().isEmpty())
            .toArray());
  }

  private static long digestOf(Tables tables, Shape shape) {
    long[] sum = {0};
    shape.forEachEdge((slot, tail, head) -> {
      if (shape.edges().loaded()[slot] >= 0
          && !Names.isSource(tail)
          && !Names.isSource(head)
          && !tables.phantoms().endAny(tail, head)
          && tables.standsForSegment(tail, head)) {
        sum[0] += SideRoad.idOf(tables.id(tail), tables.id(head));
      }
    });
    return sum[0];
  }
}
