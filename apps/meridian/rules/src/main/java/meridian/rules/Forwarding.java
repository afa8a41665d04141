package meridian.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Edges' states on their way from a cell to the next map, as the rows that make them so whatever
 * they were. All of an edge's rows take one channel, so they stay in order. Unless the graph is the
 * same, the cell that gets them drops those that name no edge of its own. It keeps all blocks,
 * since traffic may yet add their edges.
 */
final class Forwarding {
  interface States {
    EdgeState of(long from, long to);
  }

  private record Ends(long from, long to) {}

  private record Row(long from, long to, int weight) {}

  private final Successors successors;
  private final Shape shape;
  private final Annotator annotator;
  private final Set<Ends> changed = new LinkedHashSet<>();
  private final Batch blocks = new Batch();
  private final Set<Incident.Carried> carried = new LinkedHashSet<>();

  private final Set<Long> unnamed = new TreeSet<>();

  Forwarding(Successors successors, Shape shape, Annotator annotator) {
    this.successors = successors;
    this.shape = shape;
    this.annotator = annotator;
  }

  /** Sends all that traffic has made of a cell. */
  static void handOver(
      Successors next, Shape shape, Weights weights, Annotator annotator, Consumer<Record> out) {
    var all = new Forwarding(next, shape, annotator);
    Map<Ends, EdgeState> touched = new HashMap<>();
    for (EdgeState edge : EdgeState.touched(shape, weights)) {
      touched.put(new Ends(edge.from(), edge.to()), edge);
      all.changed(edge.from(), edge.to());
    }
    shape.forEachEdge((slot, from, to) -> {
      if (annotator.observedMillis(slot) != 0) {
        all.changed(from, to);
      }
    });
    for (Annotations.Block block : annotator.blocks()) {
      block.incidents().forEach(incident -> all.block(incident, block.from(), block.to()));
    }
    all.send(
        (from, to) -> {
          int loaded = shape.loaded(from, to);
          return touched.getOrDefault(
              new Ends(from, to), new EdgeState(from, to, loaded, loaded, false, false));
        },
        out);
  }

  void changed(long from, long to) {
    changed.add(new Ends(from, to));
    if (successors.isSameGraph()) {
      noteUnnamed(from, to);
    }
  }

  /** The cell is handed over again once it has the {@linkplain FarNames name}. */
  private void noteUnnamed(long from, long to) {
    boolean leaves = Names.home(from) == shape.cell();
    long far = leaves ? to : from;
    if (Names.home(far) != shape.cell()
        && !successors.knows(far)
        && successors.knows(leaves ? from : to)) {
      unnamed.add(far);
    }
  }

  void block(long incident, long from, long to) {
    blocks
        .add(new Row(incident, 0, Edit.Traffic.INCIDENT), new Ends(from, to), Edit.Traffic.BLOCK)
        .ifPresent(cell -> carried.add(new Incident.Carried(incident, successors.map(), cell)));
    noteUnnamed(from, to);
  }

  void unblock(long incident, long from, long to) {
    blocks.add(
        new Row(incident, 0, Edit.Traffic.INCIDENT), new Ends(from, to), Edit.Traffic.UNBLOCK);
  }

  void send(States states, Consumer<Record> out) {
    var live = new Batch();
    var stopped = new Batch();
    var closed = new Batch();
    for (Ends ends : changed) {
      EdgeState edge = states.of(ends.from(), ends.to());
      Row stamp = stampOf(ends);
      boolean weighed = edge.hasLiveWeight() && edge.live() >= 0;
      boolean keepsWeight = weighed && !successors.outdatesWeight(edge);
      live.add(stamp, ends, keepsWeight ? edge.live() : Edit.Traffic.RESET);
      if (edge.hasLiveWeight() && !weighed) {
        stopped.add(stamp, ends, edge.stop());
      }
      Annotations.Block block = annotator.block(ends.from(), ends.to());
      if (block == null ? edge.closed() : block.closedByRow()) {
        closed.add(null, ends, Edit.Traffic.CLOSED);
      }
    }
    List<Change> changes = new ArrayList<>();
    live.addTo(changes, false);
    stopped.addTo(changes, true);
    closed.addTo(changes, false);
    blocks.addTo(changes, false);
    var relay = new Relay(shape.cell(), successors.map(), changes, List.copyOf(carried));
    if (!relay.isEmpty()) {
      out.accept(relay);
    }
    unnamed.stream()
        .collect(Collectors.groupingBy(Names::home, TreeMap::new, Collectors.toList()))
        .forEach((home, vertices) ->
            out.accept(
                new FarNames.NamesWanted(
                    home,
                    shape.cell(),
                    successors.map(),
                    vertices.stream().mapToLong(Long::longValue).toArray())));
  }

  private @Nullable Row stampOf(Ends edge) {
    if (annotator.isBlank()) {
      return null;
    }
    Stamp stamp = annotator.stamp(shape.slot(edge.from(), edge.to()));
    return new Row(stamp.endSecond(), stamp.observedMillis(), Edit.Traffic.STAMP);
  }

  /** The rows of one {@link Change} for each cell. */
  private final class Batch {
    private final Map<Long, List<Row>> byCell = new TreeMap<>();
    private final Map<Long, Row> lastHeadings = new HashMap<>();

    /** The edges of a map's segment all give the same rows, and it may have dozens. */
    private final Set<List<@Nullable Row>> firstRows = new HashSet<>();

    /**
     * Returns the cell that gets the row, unless the edge has no name in the next map.
     *
     * @param heading the row that must be in force for this one
     */
    OptionalLong add(@Nullable Row heading, Ends edge, int weight) {
      long[] tails = successors.of(edge.from());
      long[] heads = successors.of(edge.to());
      if (tails.length == 0 || heads.length == 0 || tails[0] == heads[0]) {
        return OptionalLong.empty();
      }
      var first = new Row(tails[0], heads[0], weight);
      long cell = Names.entry(tails[0], heads[0]);
      if (!firstRows.add(Arrays.asList(heading, first))) {
        return OptionalLong.of(cell);
      }
      List<Row> rows = byCell.computeIfAbsent(cell, _ -> new ArrayList<>());
      if (heading != null && !heading.equals(lastHeadings.put(cell, heading))) {
        rows.add(heading);
      }
      rows.add(first);
      if (tails.length > 1 || heads.length > 1) {
        rows.add(new Row(tails[tails.length - 1], heads[heads.length - 1], Edit.Traffic.SPAN));
      }
      return OptionalLong.of(cell);
    }

    void addTo(List<Change> changes, boolean feed) {
      byCell.forEach((cell, rows) ->
          changes.add(new Change(cell, traffic(rows), feed, !successors.isSameGraph())));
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
      List<Row> spanned = new ArrayList<>();
      for (long tail = first.from(); tail <= sent.from()[i]; tail++) {
        for (long head = first.to(); head <= sent.to()[i]; head++) {
          spanned.add(new Row(tail, head, first.weight()));
        }
      }
      List<Row> loaded =
          spanned.stream().filter(it -> shape.loaded(it.from(), it.to()) >= 0).toList();
      boolean isOfIncident =
          first.weight() == Edit.Traffic.BLOCK || first.weight() == Edit.Traffic.UNBLOCK;
      rows.addAll(loaded.isEmpty() && isOfIncident ? spanned : loaded);
    }
    return traffic(rows);
  }

  private static Edit.Traffic traffic(List<Row> rows) {
    return new Edit.Traffic(
        rows.stream().mapToLong(Row::from).toArray(),
        rows.stream().mapToLong(Row::to).toArray(),
        rows.stream().mapToInt(Row::weight).toArray());
  }
}
