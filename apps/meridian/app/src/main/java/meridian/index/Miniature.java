package meridian.index;

import blackboard.wire.space.PartitionTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import meridian.cut.Overview;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.GraphParts;
import meridian.graph.Pace;
import meridian.graph.StoredParts;
import meridian.rules.Catalog;
import meridian.rules.Clique;
import meridian.rules.IdPage;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * A small grid whose upper cells are open, to rehearse on. A road map has no open cell until new
 * edges open one, and its lookups would then meet code that has never run.
 */
public final class Miniature implements Tables {
  private static final int SIDE = 48;
  private static final CellTree.Sizes SIZES = new CellTree.Sizes(32, 4, 40);

  private record Place(Class<?> table, long key, long row) {}

  private final Map<Place, Record> rows = new ConcurrentHashMap<>();
  private final Nodes nodes;

  public Miniature() {
    var edges = new EdgeList(4 * SIDE * SIDE);
    for (int vertex = 0; vertex < SIDE * (SIDE - 1); vertex++) {
      edges.addBothWays(vertex, vertex + SIDE, 10 + vertex % 7);
      if ((vertex + 1) % SIDE != 0) {
        edges.add(vertex, vertex + 1, 10 + vertex % 11);
        edges.add(vertex + 1, vertex, 10 + vertex % 5);
      }
    }
    GraphParts parts =
        StoredParts.of(edges.toGraph(SIDE * SIDE), SIZES.blockSize(), Columns.TEMPORARY);
    Depot depot =
        new Depot() {
          @Override
          public <T> T save(long[] cells, Function<Consumer<Record>, T> maker) {
            return maker.apply(Miniature.this::store);
          }
        };
    var plan =
        new Assembly.Plan(
            new Overview(parts, new Pace(_ -> {}, "", 0)),
            SIZES,
            new PartitionTable(PartitionTable.ONE_TIER, 1),
            Share.ALL);
    var register = new Register(parts, List.of(), 0, Columns.TEMPORARY);
    Catalog catalog = new Assembly(plan, register, depot, _ -> {}).build(0).orElseThrow();
    nodes = new Nodes(this, catalog);
  }

  private void store(Record tuple) {
    Class<?> table = tuple.getClass();
    switch (tuple) {
      case IdPage page -> rows.put(new Place(table, page.page(), 0), tuple);
      case Shape shape -> rows.put(new Place(table, Names.key(shape.cell()), 0), tuple);
      case Weights weights -> rows.put(new Place(table, Names.key(weights.cell()), 0), tuple);
      case Places places -> rows.put(new Place(table, Names.key(places.cell()), 0), tuple);
      case Clique clique -> rows.put(new Place(table, clique.cell(), clique.of()), tuple);
      default -> {}
    }
  }

  /**
   * Finds a route between two vertices at random.
   *
   * @throws LongSearchException if it is to be brief and turns out long
   */
  public Route anyRoute(RandomGenerator random, boolean brief) {
    long bound = random.nextBoolean() ? Times.NEVER : 10L * SIDE;
    return new Search(this, null, bound, brief ? Frontier.BRIEF_WORK / 4 : Long.MAX_VALUE)
        .between(anyVertex(random), anyVertex(random), random.nextBoolean());
  }

  private long anyVertex(RandomGenerator random) {
    return nodes.end(1 + random.nextInt(SIDE * SIDE));
  }

  @Override
  public <R extends Record> @Nullable R get(Class<R> table, long key) {
    return table.cast(rows.get(new Place(table, key, 0)));
  }

  @Override
  public Times clique(long cell, long child) {
    return ((Clique) Objects.requireNonNull(rows.get(new Place(Clique.class, cell, child))))
        .times();
  }

  @Override
  public long parkedCount() {
    return 0;
  }

  @Override
  public KeptClimbs climbs() {
    return new KeptClimbs();
  }

  @Override
  public void prefetch(Class<? extends Record> table, long[] keys) {}
}
