package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Parked;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.TrafficRow;
import meridian.index.MissingRowException;
import meridian.index.RoadIndex;
import meridian.index.Standings;
import meridian.index.Tables;
import meridian.rules.BuildStart;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Define;
import meridian.rules.EdgeState;
import meridian.rules.Edit;
import meridian.rules.Erase;
import meridian.rules.Names;
import meridian.rules.Roster;
import meridian.rules.Shape;
import meridian.rules.Standing;
import meridian.rules.Successors;
import meridian.rules.Unreported;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * What follows a switch: reports what the retired map could not hand over, and only then lets go of
 * it. It needs nothing but the space, so any later loader can do it for one that has stopped.
 */
final class Settlement {
  static final int MOST_PARKED = 10_000;
  private static final int CELLS_AT_ONCE = 200;

  private final Space space;
  private final Mirror mirror;
  private final Catalog old;
  private final Leftovers leftovers;
  private final Consumer<String> progress;

  Settlement(
      Space space, Mirror mirror, Catalog old, Leftovers leftovers, Consumer<String> progress) {
    this.space = space;
    this.mirror = mirror;
    this.old = old;
    this.leftovers = leftovers;
    this.progress = progress;
  }

  /** Settles every switch whose own loader has not. */
  static void makeUp(Space space, Mirror mirror, Leftovers leftovers, Consumer<String> progress) {
    for (Unreported owed : space.readAll(Match.of(Unreported.class))) {
      progress.accept("finishing a release that stopped after its switch");
      Catalog old =
          space.read(Match.of(Catalog.class).at(Catalog.spareKey(owed.map()))).orElse(null);
      if (old == null) {
        progress.accept("its leftovers have been lost");
        space.remove(Match.of(Unreported.class).at(Catalog.KEY), owed.map());
        continue;
      }
      var settlement = new Settlement(space, mirror, old, leftovers, progress);
      settlement.reportOrigins();
      settlement.run();
    }
  }

  void run() {
    progress.accept("listing what does not fit the new map");
    reportTraffic();
    leftovers.save();
    discardFailures();
    space.write(origins().stream().map(one -> new Erase(one.source())).toList());
    var starts = Match.of(BuildStart.class).at(Catalog.KEY);
    space.readAll(starts).stream()
        .filter(one -> one.map() <= old.map())
        .forEach(one -> space.remove(starts, one.map()));
    space.remove(Match.of(Unreported.class).at(Catalog.KEY), old.map());
  }

  /** Of this map, and any that are left of earlier ones. */
  private List<Standing> origins() {
    return space.scan(Match.of(Standing.class)).filter(this::isRetired).toList();
  }

  private boolean isRetired(Standing origin) {
    return Standings.mapOf(origin) <= old.map();
  }

  private void reportOrigins() {
    for (Standing origin : origins()) {
      List<Long> lost =
          read(view -> {
            RoadIndex served = RoadIndex.of(view);
            return LongStream.of(origin.ids()).filter(id -> !served.hasVertex(id)).boxed().toList();
          });
      if (!lost.isEmpty()) {
        leftovers.members(origin.name(), lost, lost.size() == origin.ids().length);
      }
    }
  }

  private void reportTraffic() {
    long[] cells =
        space.readAll(Match.of(Roster.class).at(old.map())).stream()
            .flatMapToLong(part -> LongStream.of(part.cells()))
            .sorted()
            .distinct()
            .toArray();
    // These cells' edges no longer change, and a fresh look at each batch would undo the runs'
    // pace.
    for (long[] some : CellBatches.of(cells, CELLS_AT_ONCE)) {
      Release.read(CompletableFuture.completedFuture(mirror.latest()), view -> leftIn(some, view))
          .forEach(leftovers::traffic);
    }
  }

  /** The rows that would give the edges left behind their state again. */
  private static List<TrafficRow> leftIn(long[] cells, MirrorView view) {
    Tables tables = new Tables.Mirrored(view);
    tables.prefetchCells(cells);
    Release.State state = Release.State.in(view);
    List<TrafficRow> rows = new ArrayList<>();
    for (long cell : cells) {
      rows.addAll(unlessLost(() -> leftIn(cell, state, tables)));
    }
    return rows;
  }

  private static List<TrafficRow> leftIn(long cell, Release.State state, Tables tables) {
    Weights weights = tables.weights(cell);
    List<EdgeState> edges = EdgeState.touched(tables.shape(cell), weights);
    // After a loss of data, a cell may have gone to no map, or to one that the space has forgotten.
    Successors next = weights.successors().filter(one -> state.hasServed(one.map())).orElse(null);
    if (next != null) {
      tables.prefetch(Shape.class, receivers(edges, next));
    }
    List<TrafficRow> rows = new ArrayList<>();
    for (EdgeState edge : edges) {
      rows.addAll(unlessLost(() -> leftOf(edge, next, tables)));
    }
    return rows;
  }

  private static List<TrafficRow> leftOf(EdgeState edge, @Nullable Successors next, Tables tables) {
    if (!tables.standsForSegment(edge.from(), edge.to())
        || (next != null && isCarried(edge, next, tables))) {
      return List.of();
    }
    long from = tables.id(edge.from());
    long to = tables.id(edge.to());
    List<TrafficRow> rows = new ArrayList<>();
    if (edge.hasLiveWeight() && edge.live() >= 0) {
      rows.add(new TrafficRow(from, to, edge.live()));
    }
    if (edge.weight() < 0) {
      rows.add(new TrafficRow(from, to, TrafficRow.CLOSED));
    }
    return rows;
  }

  /** A map that has lost some rows must still be settled, or no later release could begin. */
  private static List<TrafficRow> unlessLost(Supplier<List<TrafficRow>> rows) {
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

  private static boolean isCarried(EdgeState edge, Successors next, Tables tables) {
    for (long tail : next.of(edge.from())) {
      for (long head : next.of(edge.to())) {
        if (next.isSameGraph() || tables.shape(Names.entry(tail, head)).loaded(tail, head) >= 0) {
          return true;
        }
      }
    }
    return false;
  }

  private void discardFailures() {
    long count = 0;
    for (List<Parked.Task> tasks = failures(); !tasks.isEmpty(); tasks = failures()) {
      for (Parked.Task task : tasks) {
        if (task.trigger() instanceof Change change && old.has(change.cell())) {
          read(view -> unlessLost(() -> rowsOf(change, new Tables.Mirrored(view))))
              .forEach(leftovers::failed);
        }
      }
      leftovers.save();
      if (count == 0) {
        // A task that failed just at the switch may hold a block, and is the only sign of that.
        new IncidentRepair(space, mirror, Release.state(mirror).served()).run();
      }
      tasks.forEach(task -> space.discardAnyway(task.id()));
      count += tasks.size();
      space.freshVersion();
    }
    if (count > 0) {
      progress.accept("discarded %,d failed tasks of the old map".formatted(count));
    }
  }

  /** The state is read after the tasks, so it knows of every later map that one may belong to. */
  private List<Parked.Task> failures() {
    List<Parked.Task> tasks = space.parked(MOST_PARKED).tasks();
    Release.State state = Release.state(mirror);
    boolean last =
        state.releases().next().isEmpty()
            && state.releases().retired().stream().noneMatch(one -> one.map() > old.map());
    // Once a map is forgotten, a later one may have its cells' numbers.
    boolean kept = state.releases().retirement(old.map()).isPresent();
    return tasks.stream()
        .filter(task ->
            switch (task.trigger()) {
              case Change change ->
                  (kept && old.has(change.cell())) || (last && !state.served().has(change.cell()));
              case Define define -> isRetired(define.origin());
              default -> false;
            })
        .toList();
  }

  private static List<TrafficRow> rowsOf(Change change, Tables tables) {
    if (!(change.edit() instanceof Edit.Traffic sent)) {
      return List.of();
    }
    Edit.Traffic rows = sent.unpacked();
    long[] from = rows.from();
    long[] to = rows.to();
    int[] weights = rows.weights();
    return IntStream.range(0, weights.length)
        .filter(i -> Edit.Traffic.isPlain(weights[i]) && tables.standsForSegment(from[i], to[i]))
        .mapToObj(i -> new TrafficRow(tables.id(from[i]), tables.id(to[i]), weights[i]))
        .toList();
  }

  private <T> T read(Function<MirrorView, T> reader) {
    return Release.read(mirror, reader);
  }
}
