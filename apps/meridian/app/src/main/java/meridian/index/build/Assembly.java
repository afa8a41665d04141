package meridian.index.build;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cut.Dissection;
import meridian.cut.Excerpt;
import meridian.cut.Excerpt.Rim;
import meridian.cut.Overview;
import meridian.cut.Strip;
import meridian.cut.VertexSet;
import meridian.graph.Pace;
import meridian.index.build.Builder.Finished;
import meridian.rules.Blueprint;
import meridian.rules.Catalog;
import meridian.rules.Names;

/**
 * Builds a graph's index without holding the graph. It cuts the top within strips, down to regions,
 * and then cuts, builds and saves each region by itself.
 *
 * <p>The same graph always gives the same cells with the same names, and a cell's places are saved
 * after all else in its subtree. So a loader skips the subtrees that it finds finished, and several
 * loaders need tell each other nothing.
 */
public final class Assembly {
  public static final String BUILDING = "building and saving cells";

  /** Measured: an excerpt, its cuts in four directions at once, and its builder. */
  private static final long REGION_BYTES_PER_VERTEX = 220;

  /** One scan asks one node at a time. */
  private static final int READERS = 8;

  /** A scan holds two pages, decoded. */
  private static final long READER_BYTES = 128 << 20;

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

  /** What a load is of, and how it is spread. */
  public record Plan(
      Overview overview, CellTree.Sizes sizes, Blueprint blueprint, int partitions, Share share) {
    int vertexCount() {
      return overview.parts().vertexCount();
    }

    public int cellCount() {
      return Plot.cellsFor(vertexCount(), sizes);
    }
  }

  /** The cuts that one cell of the top takes in, and the territories that they leave. */
  private record Cuts(int[] natives, List<VertexSet> lower) {}

  private final Plan plan;
  private final Overview overview;
  private final Register register;
  private final Depot depot;
  private final Consumer<String> progress;
  private final Dealer dealer;
  private final Pace pace;
  private final LoadJobs crew = new LoadJobs();
  private volatile boolean lacksNames;

  public Assembly(Plan plan, Register register, Depot depot, Consumer<String> progress) {
    this.plan = plan;
    this.overview = plan.overview();
    this.register = register;
    this.depot = depot;
    this.progress = progress;
    dealer = new Dealer(plan.blueprint(), plan.partitions(), plan.vertexCount(), plan.sizes());
    pace = new Pace(progress, BUILDING, plan.vertexCount() / plan.share().count());
  }

  /** Saves its share. The first share waits for the others, and returns the unsaved catalog. */
  public Optional<Catalog> build(int firstCell) {
    progress.accept(BUILDING);
    var plot = new Plot(0, plan.vertexCount(), firstCell, plan.cellCount());
    return build(VertexSet.whole(overview.parts()), plot, Names.NO_CELL, Rim.NONE)
        .filter(_ -> plan.share().isFirst())
        .map(this::finish);
  }

  private Catalog finish(Finished root) {
    if (lacksNames) {
      var reading = new Pace(progress, "reading the saved cells' ids", plan.vertexCount());
      var _ =
          crew.each(
              IntStream.range(0, READERS).boxed().toList(),
              part -> crew.withRoom(READER_BYTES, () -> read(part, reading)));
    }
    depot.save(out -> register.publish(out, new Pace(progress, "saving ids", plan.vertexCount())));
    return new Catalog(
        Catalog.KEY,
        plan.vertexCount(),
        overview.edgeCount(),
        root.outline().child(),
        register.firstIds(),
        register.map(),
        Names.number(root.firstCell()));
  }

  private boolean read(int part, Pace pace) {
    depot
        .places(part, READERS)
        .forEach(places -> {
          register.enter(places);
          pace.advance(places.ids().length);
        });
    return true;
  }

  /** Empty if the plot's root is another share's, and not finished. */
  private Optional<Finished> build(VertexSet territory, Plot plot, long parent, Rim rim) {
    if (!plan.share().meets(plot, plan.vertexCount())) {
      return Optional.empty();
    }
    Optional<Finished> found = depot.find(dealer.rootOf(plot, parent));
    if (found.isPresent()) {
      lacksNames = true;
      pace.advance(owns(plot) ? plot.vertexCount() : 0);
      return found;
    }
    if (plan.sizes().level(territory.size()) > CellTree.Sizes.REGION_LEVEL) {
      return buildTop(territory, plot, parent, rim);
    }
    return owns(plot)
        ? Optional.of(
            crew.withRoom(
                REGION_BYTES_PER_VERTEX * territory.size(),
                () -> buildRegion(territory, plot, parent, rim)))
        : Optional.empty();
  }

  private boolean owns(Plot plot) {
    return plan.share().owns(plot, plan.vertexCount());
  }

  private Finished buildRegion(VertexSet territory, Plot plot, long parent, Rim rim) {
    Excerpt excerpt = Excerpt.of(overview, territory, rim);
    var dissection = new Dissection(plan.sizes().leaf(), pace::advance);
    CellTree cut =
        CellTree.of(dissection.of(excerpt.graph(), excerpt.members()), plan.sizes(), plot);
    CellTree cells = dealer.deal(cut, plot, parent);
    var builder = new Builder(excerpt, cells, register, plan.sizes().widestBoundary());
    return save(builder, cells, parent, List.of());
  }

  private Optional<Finished> buildTop(VertexSet territory, Plot plot, long parent, Rim rim) {
    int[] hubs = parent == Names.NO_CELL ? overview.hubs() : new int[0];
    Cuts cuts =
        cut(
            territory.without(VertexSet.of(overview.parts(), hubs)),
            plan.sizes().level(territory.size()));
    int[] natives = IntStream.concat(IntStream.of(hubs), IntStream.of(cuts.natives())).toArray();
    Excerpt excerpt = Excerpt.of(overview, VertexSet.of(overview.parts(), natives), rim);
    var cell =
        new CellTree(
            dealer.rootOf(plot, parent), IntStream.range(0, natives.length).toArray(), List.of());
    var builder =
        new Builder(excerpt, cell, register, plan.sizes().widestTopBoundary(plan.vertexCount()));
    Rim wider = excerpt.addedTo(rim);
    List<Plot> plots = plot.divide(cuts.lower().stream().mapToInt(VertexSet::size).toArray());
    List<Integer> children = IntStream.range(0, plots.size()).boxed().toList();
    Function<Integer, Optional<Finished>> child =
        i -> build(cuts.lower().get(i), plots.get(i), cell.cell(), wider);
    // A partition takes one write at a time, so jobs that share one would only wait for each other.
    List<Optional<Finished>> lower =
        dealer.sharesPlaceWithChildren(cell.cell())
            ? children.stream().map(child).toList()
            : crew.each(children, child);
    if (!owns(plot)) {
      return Optional.empty();
    }
    List<Finished> below =
        children.stream()
            .map(i -> lower.get(i).orElseGet(() -> await(plots.get(i), cell.cell())))
            .toList();
    Finished built = save(builder, cell, parent, below);
    if (built.outline().open()) {
      progress.accept(
          "a cell over %,d vertices stays open, with %,d in its cuts and %,d around it; lookups across it will be slow"
              .formatted(territory.size(), natives.length, built.outline().boundary().length));
    }
    return Optional.of(built);
  }

  private Cuts cut(VertexSet territory, int level) {
    if (plan.sizes().level(territory.size()) < level) {
      return new Cuts(new int[0], territory.size() == 0 ? List.of() : List.of(territory));
    }
    Strip.Sides straight = bestCut(territory, Strip.AXES, Double.MAX_VALUE).orElseThrow();
    Strip.Sides best =
        bestCut(territory, Strip.DIAGONALS, straight.cost())
            .filter(slanted -> slanted.cost() < straight.cost())
            .orElse(straight);
    pace.mention(
        "cut %,d vertices in two along %,d".formatted(territory.size(), best.middle().length));
    List<Cuts> sides = crew.each(List.of(best.left(), best.right()), side -> cut(side, level));
    return new Cuts(
        Stream.concat(Stream.of(best.middle()), sides.stream().map(Cuts::natives))
            .flatMapToInt(IntStream::of)
            .toArray(),
        sides.stream().flatMap(side -> side.lower().stream()).toList());
  }

  private Optional<Strip.Sides> bestCut(
      VertexSet territory, List<IntBinaryOperator> directions, double toBeat) {
    return crew
        .each(
            directions,
            direction ->
                crew.withRoom(
                    Strip.bytes(territory),
                    () -> Strip.cut(overview, territory, direction, toBeat)))
        .stream()
        .flatMap(Optional::stream)
        .min(Comparator.comparingDouble(Strip.Sides::cost));
  }

  private Finished save(Builder builder, CellTree cells, long parent, List<Finished> below) {
    Finished root = depot.save(cells.cells(), out -> builder.build(parent, below, out));
    depot.save(out -> out.accept(root.places()));
    return root;
  }

  private Finished await(Plot plot, long parent) {
    lacksNames = true;
    while (true) {
      Optional<Finished> found = depot.findOthers(dealer.rootOf(plot, parent));
      if (found.isPresent()) {
        return found.get();
      }
      crew.stopIfFailed();
      pace.mention("waiting for part " + plan.share().ownerOf(plot, plan.vertexCount()));
      LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
    }
  }
}
