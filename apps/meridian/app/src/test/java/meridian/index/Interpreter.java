package meridian.index;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.cut.Overview;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.GraphParts;
import meridian.graph.Origin;
import meridian.graph.Pace;
import meridian.graph.StoredParts;
import meridian.index.build.Assembly;
import meridian.index.build.CellTree;
import meridian.index.build.Depot;
import meridian.index.build.Register;
import meridian.index.build.Share;
import meridian.index.search.Ascent;
import meridian.index.search.KeptClimbs;
import meridian.rules.Blueprint;
import meridian.rules.Clique;
import meridian.rules.Names;
import meridian.rules.Times;
import meridian.top.LocalSpace;
import org.jspecify.annotations.Nullable;

/** A whole index with no cluster: it loads a graph, runs the rules, and serves lookups. */
public class Interpreter extends LocalSpace implements Tables {
  static final int PARTITIONS = Integer.getInteger("partitions", 16);

  volatile KeptClimbs climbs = new KeptClimbs();

  private volatile Map<Long, CellRows> cells = new ConcurrentHashMap<>();

  /**
   * A mirror keeps a cell's ascent while the cell's own shape stays, and these stay even longer.
   */
  private final Map<Long, Ascent.Kept> ascents = new ConcurrentHashMap<>();

  /** Loads a graph as the loader would. */
  public void load(Graph graph, List<Origin> origins, CellTree.Sizes sizes) {
    GraphParts parts = StoredParts.of(graph, sizes.blockSize(), Columns.TEMPORARY);
    var overview = new Overview(parts, new Pace(_ -> {}, "", 0));
    Depot depot =
        new Depot() {
          @Override
          public <T> T save(long[] cells, Function<Consumer<Record>, T> maker) {
            return maker.apply(Interpreter.this::write);
          }
        };
    var plan = new Assembly.Plan(overview, sizes, Blueprint.WITHOUT_TIERS, PARTITIONS, Share.ALL);
    var register = new Register(parts, origins, 0, Columns.TEMPORARY);
    write(new Assembly(plan, register, depot, _ -> {}).build(0).orElseThrow());
  }

  static int partitionOf(long cell) {
    return SCHEMA.type(Clique.class).partitionOf(Names.key(cell), PARTITIONS);
  }

  @Override
  protected void changed() {
    climbs = new KeptClimbs();
    cells = new ConcurrentHashMap<>();
  }

  @Override
  public CellRows cell(long cell) {
    return cells.computeIfAbsent(cell, Tables.super::cell);
  }

  @Override
  public Ascent.Kept ascent(long cell) {
    return ascents.computeIfAbsent(cell, _ -> new Ascent.Kept());
  }

  @Override
  public <R extends Record> @Nullable R get(Class<R> table, long key) {
    return table.cast(shared(table, key, 0));
  }

  @Override
  public Times clique(long cell, long child) {
    return ((Clique) shared(Clique.class, Names.key(cell), child)).times();
  }

  @Override
  public void prefetch(Class<? extends Record> table, long[] keys) {}

  @Override
  public KeptClimbs climbs() {
    return climbs;
  }

  @Override
  public long parkedCount() {
    return 0;
  }
}
