package meridian.top;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cut.Overview;
import meridian.generate.TrafficStream;
import meridian.generate.Workload;
import meridian.graph.Columns;
import meridian.graph.GraphParts;
import meridian.graph.Pace;
import meridian.graph.TrafficRow;
import meridian.index.build.Assembly;
import meridian.index.build.Builder.Finished;
import meridian.index.build.CellTree;
import meridian.index.build.Depot;
import meridian.index.build.Register;
import meridian.index.build.Share;
import meridian.index.load.Architect;
import meridian.index.traffic.TrafficBatch;
import meridian.rules.Blueprint;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Times;

/**
 * Makes a {@link Recording}. The loader builds the index as usual, but each region takes all of its
 * traffic as soon as it is built, and is then thrown away.
 */
public final class Capture implements Depot {
  /** Cells are placed for so many. A space with fewer gives each the places of several. */
  private static final int PARTITIONS = 256;

  private final GraphParts graph;
  private final Register register;
  private final List<Integer> runSizes;

  /** The rows of all the runs, one run after the other. */
  private final List<TrafficRow> rows = new ArrayList<>();

  private final LongObjectHashMap<IntArrayList> rowsByEnd = new LongObjectHashMap<>();
  private final Queue<Shape> cells = new ConcurrentLinkedQueue<>();
  private final Queue<Edit.Reshaped> regions = new ConcurrentLinkedQueue<>();
  private final List<Queue<Change>> arrivals = new ArrayList<>();

  /** Draws the traffic, with so many updates in each run. */
  public Capture(GraphParts graph, Workload workload, List<Integer> runSizes) {
    this.graph = graph;
    this.runSizes = runSizes;
    register = new Register(graph, workload.origins(), 0, Columns.TEMPORARY);
    TrafficStream traffic = workload.traffic(0);
    for (int size : runSizes) {
      arrivals.add(new ConcurrentLinkedQueue<>());
      Stream.generate(() -> traffic.next().row()).limit(size).forEach(this::add);
    }
  }

  private void add(TrafficRow row) {
    for (long end : new long[] {row.from(), row.to()}) {
      rowsByEnd.putIfAbsent(end, new IntArrayList(2));
      rowsByEnd.get(end).add(rows.size());
    }
    rows.add(row);
  }

  /** Shares need tell each other nothing. */
  public Recording run(String name, CellTree.Sizes sizes, Share share, Consumer<String> progress) {
    var overview =
        new Overview(graph, new Pace(progress, "surveying the graph", graph.vertexCount()));
    Blueprint blueprint = new Architect(graph.vertexCount(), sizes).blueprint(PARTITIONS);
    var plan = new Assembly.Plan(overview, sizes, blueprint, PARTITIONS, share);
    var _ = new Assembly(plan, register, this, progress).build(0);
    return new Recording(
        name,
        blueprint,
        List.copyOf(cells),
        List.copyOf(regions),
        IntStream.range(0, runSizes.size())
            .mapToObj(run -> new Recording.Run(runSizes.get(run), List.copyOf(arrivals.get(run))))
            .toList());
  }

  @Override
  public <T> T save(long[] names, Function<Consumer<Record>, T> maker) {
    var piece = new Piece(names);
    T made = maker.apply(piece::take);
    piece.finish((Finished) made);
    return made;
  }

  /** The top needs no ids and no positions. */
  @Override
  public void save(Consumer<Consumer<Record>> maker) {}

  /** Gives a cell with no boundary, which will do because a replay builds its parent anew. */
  @Override
  public Optional<Finished> findOthers(long cell) {
    var outline = new Edit.Reshaped(cell, new long[0], false, new Times(new int[0], new long[0]));
    var places = new Places(cell, new long[0], new int[0], new int[0], new int[4], new float[1]);
    return Optional.of(new Finished(outline, cell, places));
  }

  /** A region, or one cell above the regions. */
  private final class Piece extends LocalSpace {
    private final LongHashSet names;
    private final BitSet touchingRows = new BitSet();
    private int run;

    Piece(long[] names) {
      this.names = LongHashSet.from(names);
    }

    private boolean isRegion() {
      return names.size() > 1;
    }

    void take(Record tuple) {
      if (tuple instanceof Places places) {
        findRows(places);
      } else if (isRegion()) {
        write(tuple);
      } else if (tuple instanceof Shape shape) {
        cells.add(shape);
      }
    }

    private synchronized void findRows(Places places) {
      for (long id : places.ids()) {
        IntArrayList found = rowsByEnd.get(id);
        for (int i = 0; found != null && i < found.size(); i++) {
          touchingRows.set(found.get(i));
        }
      }
    }

    void finish(Finished root) {
      findRows(root.places());
      if (isRegion()) {
        regions.add(root.outline());
      }
      for (int first = 0; run < runSizes.size(); first += runSizes.get(run++)) {
        List<TrafficRow> all = rows.subList(first, first + runSizes.get(run));
        List<TrafficRow> near =
            touchingRows.get(first, first + all.size()).stream().mapToObj(all::get).toList();
        TrafficBatch.of(near, register).tuples().stream()
            .filter(tuple -> names.contains(((Change) tuple).cell()))
            .forEach(this::write);
        runInStages();
      }
    }

    @Override
    protected boolean diverts(Object tuple) {
      return tuple instanceof Change change
          && !(isRegion() && names.contains(change.cell()))
          && arrivals.get(run).add(change);
    }
  }
}
