package meridian.index.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import meridian.graph.TrafficRow;
import meridian.index.RoadIndex;
import meridian.index.Tables;
import meridian.rules.Annotations;
import meridian.rules.EdgeState;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * All that traffic has made of some cells' edges, apart from incidents, by the ids of their ends.
 * So it can be sent to another index of the same graph.
 *
 * @param stops the speeds of 0, which unlike closures give way to a later speed
 */
public record EdgeCopies(List<Row> weights, List<Row> stops, List<Row> closures) {
  /** The weight is as in {@link Edit.Traffic}. */
  public record Row(long from, long to, int weight, Stamp stamp) {}

  /** The tables must have the cells' {@link Annotations} too. */
  public static EdgeCopies of(Tables tables, long[] cells) {
    tables.prefetchCells(cells);
    tables.prefetch(Annotations.class, Arrays.stream(cells).map(Names::key).toArray());
    var copies = new EdgeCopies(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (long cell : cells) {
      copies.add(tables, tables.shape(cell), tables.get(Annotations.class, Names.key(cell)));
    }
    return copies;
  }

  private void add(Tables tables, Shape shape, @Nullable Annotations notes) {
    for (EdgeState edge : EdgeState.withObserved(shape, tables.weights(shape.cell()), notes)) {
      if (tables.phantoms().endAny(edge.from(), edge.to())
          || !tables.standsForSegment(edge.from(), edge.to())) {
        continue;
      }
      long from = tables.id(edge.from());
      long to = tables.id(edge.to());
      Stamp stamp = notes == null ? Stamp.NONE : notes.stamp(shape.slot(edge.from(), edge.to()));
      boolean weighed = edge.hasLiveWeight() && edge.live() >= 0;
      weights.add(new Row(from, to, weighed ? edge.live() : TrafficRow.RESET, stamp));
      if (edge.hasLiveWeight() && !weighed) {
        stops.add(new Row(from, to, edge.stop(), stamp));
      }
      if (edge.closed() && (notes == null || notes.isClosedByRow(edge.from(), edge.to()))) {
        closures.add(new Row(from, to, TrafficRow.CLOSED, Stamp.NONE));
      }
    }
  }

  /** What resets these edges. */
  public EdgeCopies undone() {
    return new EdgeCopies(
        weights.stream().map(it -> new Row(it.from, it.to, TrafficRow.RESET, Stamp.NONE)).toList(),
        List.of(),
        List.of());
  }

  /** They must be applied in this order. */
  public List<Record> changesFor(RoadIndex index) {
    return Stream.of(
            changes(weights, false, index),
            changes(stops, true, index),
            changes(closures, false, index))
        .flatMap(List::stream)
        .toList();
  }

  /** {@code feed} says that the rows are speeds. The index must know their vertices. */
  public static List<Record> changes(List<Row> rows, boolean feed, RoadIndex index) {
    var sorter = new TrafficBatch.Sorter(rows.size(), feed);
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      sorter.add(i, Objects.requireNonNull(index.segment(row.from, row.to)), row.weight, row.stamp);
    }
    return sorter.finish(TrafficBatch.NO_ENDS).tuples();
  }
}
