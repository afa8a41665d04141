package meridian.rules;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Edges' states on their way from a cell to the next map, as the rows that make them so whatever
 * they were. All of an edge's rows take one channel, so they stay in order. Unless the graph is the
 * same, the cell that gets them drops those that name no edge of its own.
 */
final class Forwarding {
  private record Row(long from, long to, int weight) {}

  private final Successors successors;
  private final Map<Long, List<Row>> byCell = new TreeMap<>();

  /** The edges of a map's segment all give the same rows, and it may have dozens. */
  private final Set<Row> firstRows = new HashSet<>();

  private Forwarding(Successors successors) {
    this.successors = successors;
  }

  static void send(Successors successors, List<EdgeState> edges, Consumer<Change> out) {
    var live = new Forwarding(successors);
    var stopped = new Forwarding(successors);
    var closed = new Forwarding(successors);
    for (EdgeState edge : edges) {
      boolean weighed = edge.hasLiveWeight() && edge.live() >= 0;
      live.add(edge, weighed ? edge.live() : Edit.Traffic.RESET);
      if (edge.hasLiveWeight() && !weighed) {
        stopped.add(edge, edge.isShut() ? Edit.Traffic.SHUT : Edit.Traffic.CLOSED);
      }
      if (edge.closed()) {
        closed.add(edge, Edit.Traffic.CLOSED);
      }
    }
    live.send(false, out);
    stopped.send(true, out);
    closed.send(false, out);
  }

  private void add(EdgeState edge, int weight) {
    long[] tails = successors.of(edge.from());
    long[] heads = successors.of(edge.to());
    if (tails.length == 0
        || heads.length == 0
        || tails[0] == heads[0]
        || !firstRows.add(new Row(tails[0], heads[0], weight))) {
      return;
    }
    List<Row> rows =
        byCell.computeIfAbsent(Names.entry(tails[0], heads[0]), _ -> new ArrayList<>());
    rows.add(new Row(tails[0], heads[0], weight));
    if (tails.length > 1 || heads.length > 1) {
      rows.add(new Row(tails[tails.length - 1], heads[heads.length - 1], Edit.Traffic.SPAN));
    }
  }

  /** The same rows, with a cell's own edges in place of each {@link Edit.Traffic#SPAN}. */
  static Edit.Traffic spelledOut(Edit.Traffic sent, Shape shape) {
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < sent.weights().length; i++) {
      if (sent.weights()[i] != Edit.Traffic.SPAN) {
        rows.add(new Row(sent.from()[i], sent.to()[i], sent.weights()[i]));
        continue;
      }
      Row first = rows.removeLast();
      for (long tail = first.from(); tail <= sent.from()[i]; tail++) {
        for (long head = first.to(); head <= sent.to()[i]; head++) {
          if (shape.loaded(tail, head) >= 0) {
            rows.add(new Row(tail, head, first.weight()));
          }
        }
      }
    }
    return traffic(rows);
  }

  private void send(boolean feed, Consumer<Change> out) {
    byCell.forEach((cell, rows) ->
        out.accept(new Change(cell, traffic(rows), feed, !successors.isSameGraph())));
  }

  private static Edit.Traffic traffic(List<Row> rows) {
    return new Edit.Traffic(
        rows.stream().mapToLong(Row::from).toArray(),
        rows.stream().mapToLong(Row::to).toArray(),
        rows.stream().mapToInt(Row::weight).toArray());
  }
}
