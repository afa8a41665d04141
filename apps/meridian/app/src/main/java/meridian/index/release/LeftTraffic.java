package meridian.index.release;

import blackboard.client.MirrorView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.graph.TrafficRow;
import meridian.index.MissingRowException;
import meridian.index.RoadIndex;
import meridian.index.Tables;
import meridian.index.release.Leftovers.Left;
import meridian.index.release.Leftovers.Reason;
import meridian.rules.Annotations;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.EdgeState;
import meridian.rules.Edit;
import meridian.rules.Geography;
import meridian.rules.Incident;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Successors;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/** Reads, from one run, the rows that would give a retired map's uncarried traffic again. */
public final class LeftTraffic {
  /** The tables that the view's mirror must follow. */
  public static final List<Class<? extends Record>> TABLES =
      Stream.concat(RoadIndex.TABLES.stream(), Stream.of(Annotations.class, Geography.class))
          .toList();

  private final MirrorView view;
  private final Tables tables;

  LeftTraffic(MirrorView view) {
    this.view = view;
    tables = new Tables.Mirrored(view);
  }

  List<Left> inCells(long[] cells) {
    tables.prefetchCells(cells);
    Release.State state = Release.State.in(view);
    List<Left> rows = new ArrayList<>();
    for (long cell : cells) {
      rows.addAll(unlessLost(() -> inCell(cell, state)));
    }
    return rows;
  }

  List<Left> inFailed(Change change) {
    return change.edit() instanceof Edit.Traffic sent
        ? unlessLost(() -> rowsOf(sent.unpacked()))
        : List.of();
  }

  private List<Left> rowsOf(Edit.Traffic sent) {
    List<Left> rows = new ArrayList<>();
    long endSecond = 0;
    // Its task may have failed because the arrays differ in length.
    int count = Math.min(sent.weights().length, Math.min(sent.from().length, sent.to().length));
    for (int i = 0; i < count; i++) {
      long from = sent.from()[i];
      long to = sent.to()[i];
      int weight = sent.weights()[i];
      if (weight == Edit.Traffic.STAMP) {
        endSecond = from;
      } else if (Edit.Traffic.isPlain(weight) && standsForSegment(from, to)) {
        rows.add(new Left(row(from, to, weight), Reason.TASK_FAILED, 1000 * endSecond));
      }
    }
    return rows;
  }

  private List<Left> inCell(long cell, Release.State state) {
    Weights weights = tables.weights(cell);
    Shape shape = tables.shape(cell);
    List<EdgeState> edges = EdgeState.touched(shape, weights);
    // After a loss of data, a cell may have gone to no map, or to one that the space has forgotten.
    Successors next = weights.successors().filter(one -> state.hasServed(one.map())).orElse(null);
    if (next != null) {
      tables.prefetch(Shape.class, receivers(edges, next));
    }
    List<Left> rows = new ArrayList<>();
    for (EdgeState edge : edges) {
      rows.addAll(unlessLost(() -> ofEdge(edge, shape, next)));
    }
    return rows;
  }

  private List<Left> ofEdge(EdgeState edge, Shape cell, @Nullable Successors next) {
    if (!standsForSegment(edge.from(), edge.to())) {
      return List.of();
    }
    if (next != null && isCarried(edge, next)) {
      return next.outdatesWeight(edge)
          ? List.of(live(edge, cell, Reason.LENGTH_CHANGED))
          : List.of();
    }
    List<Left> rows = new ArrayList<>();
    if (edge.hasLiveWeight() && edge.live() >= 0) {
      rows.add(live(edge, cell, Reason.EDGE_GONE));
    }
    if (edge.weight() < 0) {
      rows.add(
          new Left(
              row(edge.from(), edge.to(), TrafficRow.CLOSED),
              Reason.EDGE_GONE,
              openingMillis(edge, cell)));
    }
    return rows;
  }

  private Left live(EdgeState edge, Shape cell, Reason reason) {
    return new Left(row(edge.from(), edge.to(), edge.live()), reason, speedEndMillis(edge, cell));
  }

  /** A handmade row may name a vertex that the map never had. */
  private boolean standsForSegment(long from, long to) {
    return exists(from) && exists(to) && tables.standsForSegment(from, to);
  }

  private boolean exists(long vertex) {
    Places home = tables.get(Places.class, Names.key(Names.home(vertex)));
    return home != null && Names.index(vertex) < home.ids().length;
  }

  private TrafficRow row(long from, long to, int weight) {
    return new TrafficRow(tables.id(from), tables.id(to), weight);
  }

  private long speedEndMillis(EdgeState edge, Shape cell) {
    int[] ends = notes(cell).map(Annotations::endSeconds).orElse(new int[0]);
    int slot = cell.slot(edge.from(), edge.to());
    return slot < 0 || slot >= ends.length ? 0 : 1000 * Integer.toUnsignedLong(ends[slot]);
  }

  /** When the last of all that closes an edge ends, or 0 if one of them never does. */
  private long openingMillis(EdgeState edge, Shape cell) {
    List<Long> ends = new ArrayList<>();
    if (edge.live() < 0) {
      ends.add(speedEndMillis(edge, cell));
    }
    if (edge.closed()) {
      List<Long> ofIncidents =
          notes(cell).stream()
              .flatMap(notes -> notes.blocks().stream())
              .filter(it -> it.from() == edge.from() && it.to() == edge.to() && !it.closedByRow())
              .flatMap(block -> block.incidents().stream())
              .map(id -> view.at(Incident.class, Catalog.KEY).find(id))
              .map(listed -> listed.map(Incident::endMillis).orElseGet(System::currentTimeMillis))
              .toList();
      ends.addAll(ofIncidents.isEmpty() ? List.of(0L) : ofIncidents);
    }
    return ends.contains(0L) ? 0 : Collections.max(ends);
  }

  private Optional<Annotations> notes(Shape cell) {
    return Optional.ofNullable(tables.get(Annotations.class, Names.key(cell.cell())));
  }

  /** A map that has lost some rows must still be settled, or no later release could begin. */
  private static List<Left> unlessLost(Supplier<List<Left>> rows) {
    try {
      return rows.get();
    } catch (MissingRowException _) {
      return List.of();
    }
  }

  /** The keys of the next map's cells that were sent these edges. A node's copies share one. */
  private static long[] receivers(List<EdgeState> edges, Successors next) {
    return edges.stream()
        .flatMapToLong(edge ->
            LongStream.of(next.of(edge.from()))
                .limit(1)
                .flatMap(tail ->
                    LongStream.of(next.of(edge.to()))
                        .limit(1)
                        .map(head -> Names.entry(tail, head))))
        .map(Names::key)
        .distinct()
        .toArray();
  }

  private boolean isCarried(EdgeState edge, Successors next) {
    for (long tail : next.of(edge.from())) {
      for (long head : next.of(edge.to())) {
        if (next.isSameGraph() || tables.shape(Names.entry(tail, head)).loaded(tail, head) >= 0) {
          return true;
        }
      }
    }
    return false;
  }
}
