package meridian.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Rows on their way from a cell to the next map. All of an edge's rows take one channel, so they
 * stay in order. The cell that gets them drops those that name no edge of its own.
 */
final class Forwarding {
  private record Row(long from, long to, int weight) {}

  private final Successors successors;
  private final Map<Long, List<Row>> byCell = new TreeMap<>();

  private Forwarding(Successors successors) {
    this.successors = successors;
  }

  /** Passes on rows that a cell has just applied. */
  static void rows(Successors successors, Edit.Traffic rows, boolean feed, Consumer<Change> out) {
    var forwarding = new Forwarding(successors);
    for (int i = 0; i < rows.weights().length; i++) {
      forwarding.add(rows.from()[i], rows.to()[i], rows.weights()[i]);
    }
    forwarding.send(feed, out);
  }

  /** Passes on all that traffic has made of a cell: its live weights, and then its closures. */
  static void state(Successors successors, Shape shape, Weights weights, Consumer<Change> out) {
    var live = new Forwarding(successors);
    var closed = new Forwarding(successors);
    Shape.Edges edges = shape.edges();
    for (int low = 0; low < shape.real(); low++) {
      for (int slot = 2 * edges.start()[low]; slot < 2 * edges.start()[low + 1]; slot++) {
        if (weights.edges()[slot] != edges.loaded()[slot]) {
          long one = shape.vertices()[low];
          long other = shape.vertices()[edges.heads()[slot / 2]];
          live.add(slot % 2 == 0 ? one : other, slot % 2 == 0 ? other : one, weights.edges()[slot]);
        }
      }
    }
    for (Closure closure : weights.closures()) {
      boolean asLoaded = closure.beneath() == shape.loaded(closure.from(), closure.to());
      live.add(closure.from(), closure.to(), asLoaded ? Edit.Traffic.RESET : closure.beneath());
      closed.add(closure.from(), closure.to(), Edit.Traffic.CLOSED);
    }
    live.send(true, out);
    closed.send(false, out);
  }

  private void add(long from, long to, int weight) {
    int tail = successors.indexOf(from);
    int head = successors.indexOf(to);
    if (tail < 0 || head < 0 || successors.firsts()[tail] == successors.firsts()[head]) {
      return;
    }
    long firstTail = successors.firsts()[tail];
    long firstHead = successors.firsts()[head];
    List<Row> rows =
        byCell.computeIfAbsent(Names.entry(firstTail, firstHead), _ -> new ArrayList<>());
    for (int t = 0; t < successors.counts()[tail]; t++) {
      for (int h = 0; h < successors.counts()[head]; h++) {
        rows.add(new Row(firstTail + t, firstHead + h, weight));
      }
    }
  }

  private void send(boolean feed, Consumer<Change> out) {
    byCell.forEach((cell, rows) -> {
      var traffic =
          new Edit.Traffic(
              rows.stream().mapToLong(Row::from).toArray(),
              rows.stream().mapToLong(Row::to).toArray(),
              rows.stream().mapToInt(Row::weight).toArray());
      out.accept(new Change(cell, traffic, feed, true));
    });
  }
}
