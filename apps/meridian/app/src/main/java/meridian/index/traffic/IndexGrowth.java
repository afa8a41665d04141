package meridian.index.traffic;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import meridian.index.Tables;
import meridian.rules.CellSize;
import meridian.rules.Change;
import meridian.rules.Define;
import meridian.rules.Edit;
import meridian.rules.IncidentReport;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Standing;
import meridian.rules.Weights;

/**
 * How a request's new edges and origins will widen the index, found by following them up the tree
 * as the rules will.
 *
 * @param looseBytes what the request's own tuples take, on any partition
 * @param closingBytes what its incident or its closures take, all of which may come to one node
 */
public record IndexGrowth(Map<Long, IndexGrowth.OfCell> cells, long looseBytes, long closingBytes) {
  /** An incident's edge is listed, blocked and closed, and is in two tuples on the way. */
  public static final long BLOCK_BYTES = 160;

  private static final long INCIDENT_BYTES = 2048;

  /** A cell lists a closure in five ints, and keeps room for as many again. */
  private static final long CLOSURE_BYTES = 2 * 5 * Integer.BYTES;

  public static final IndexGrowth NONE = new IndexGrowth(Map.of(), 0);

  private static final long ROW_BYTES = 2 * Long.BYTES + Integer.BYTES;

  public IndexGrowth(Map<Long, OfCell> cells, long looseBytes) {
    this(cells, looseBytes, 0);
  }

  /** One cell, as it is now. */
  public record OfCell(long parent, CellSize size, CellSize.Widening more) {}

  /** What comes to one cell. */
  private static final class Arrivals {
    final LongHashSet vertices = new LongHashSet();

    /** Each lifted vertex, and then the cell that keeps its edge. */
    final LongArrayList lifts = new LongArrayList();

    /** The ends of each edge. */
    final LongArrayList edges = new LongArrayList();

    long places;
  }

  public static IndexGrowth of(Tables tables, TrafficBatch batch) {
    // A cell's name is greater than its children's.
    var waiting = new TreeMap<Long, Arrivals>();
    long[] ends = batch.newEnds();
    for (int i = 0; i < ends.length; i += 2) {
      long keeper = Names.entry(ends[i], ends[i + 1]);
      long far = Names.home(ends[i]) == keeper ? ends[i + 1] : ends[i];
      at(waiting, keeper).edges.add(ends[i], ends[i + 1]);
      if (Names.home(far) != keeper) {
        at(waiting, Names.home(far)).lifts.add(far, keeper);
      }
    }
    long looseBytes = ROW_BYTES * batch.newEdges();
    for (Record tuple : batch.tuples()) {
      if (tuple instanceof IncidentReport report && !report.blocks().isEmpty()) {
        return new IndexGrowth(Map.of(), 0, bytesOf(report));
      }
      if (tuple instanceof Define(Standing origin, _) && origin.members().length > 0) {
        looseBytes +=
            CellSize.CHANGE_BYTES
                + 2L * Long.BYTES * origin.members().length
                + origin.name().length();
        origin
            .membersByCell()
            .forEach((cell, members) ->
                Arrays.stream(members)
                    .forEach(one -> at(waiting, cell).edges.add(one, origin.source())));
      }
    }
    if (waiting.isEmpty()) {
      return looseBytes == 0 ? NONE : new IndexGrowth(Map.of(), looseBytes);
    }
    long[] keys = waiting.keySet().stream().mapToLong(Names::key).toArray();
    tables.prefetch(Shape.class, keys);
    tables.prefetch(Weights.class, keys);
    Map<Long, OfCell> cells = new HashMap<>();
    while (!waiting.isEmpty()) {
      var next = waiting.pollFirstEntry();
      Shape shape = tables.shape(next.getKey());
      var size = CellSize.of(shape, tables.weights(shape.cell()));
      var more = widen(shape, next.getValue(), waiting);
      cells.put(shape.cell(), new OfCell(shape.site().parent(), size, more));
    }
    return new IndexGrowth(cells, looseBytes);
  }

  private static long bytesOf(IncidentReport report) {
    return INCIDENT_BYTES
        + report.blocks().stream()
            .mapToLong(it ->
                CellSize.CHANGE_BYTES + BLOCK_BYTES * ((Edit.Traffic) it.edit()).weights().length)
            .sum();
  }

  private static Arrivals at(Map<Long, Arrivals> waiting, long cell) {
    return waiting.computeIfAbsent(cell, _ -> new Arrivals());
  }

  /** Passes on to the parent the vertices that join a cell's boundary. */
  private static CellSize.Widening widen(Shape shape, Arrivals here, Map<Long, Arrivals> waiting) {
    long pairs = 0;
    long links = 0;
    for (int i = 0; i < here.edges.size(); i += 2) {
      if (shape.slot(here.edges.get(i), here.edges.get(i + 1)) < 0) {
        long other = here.edges.get(i + 1);
        here.vertices.add(here.edges.get(i));
        links += here.vertices.add(other) || !Names.isSource(other) ? 1 : 0;
        pairs++;
      }
    }
    long[] vertices =
        Arrays.stream(here.vertices.toArray()).filter(one -> shape.local(one) < 0).toArray();
    var joining = new LongHashSet();
    Arrays.stream(vertices)
        .filter(one -> !shape.site().spans(Names.home(one)))
        .forEach(joining::add);
    var rising = new LongArrayList();
    for (int i = 0; i < here.lifts.size(); i += 2) {
      long vertex = here.lifts.get(i);
      if (!shape.site().spans(here.lifts.get(i + 1))) {
        rising.add(vertex, here.lifts.get(i + 1));
        if (shape.local(vertex) < shape.own()) {
          joining.add(vertex);
        }
      }
    }
    if (shape.site().parent() != Names.NO_CELL && !(joining.isEmpty() && rising.isEmpty())) {
      Arrivals above = at(waiting, shape.site().parent());
      above.vertices.addAll(joining);
      above.lifts.addAll(rising);
      above.places += joining.size();
    }
    long sources = Arrays.stream(vertices).filter(Names::isSource).count();
    return new CellSize.Widening(
        vertices.length,
        joining.size() - sources,
        sources,
        here.places,
        pairs,
        links,
        rising.size() / 2);
  }

  /** What a batch's closures take, if none of their edges is closed yet. */
  public static long closureBytes(TrafficBatch batch) {
    long closures = 0;
    for (Record tuple : batch.tuples()) {
      if (tuple instanceof Change(_, Edit.Traffic rows, boolean areSpeeds, _) && !areSpeeds) {
        for (int weight : rows.unpacked().weights()) {
          closures += weight == Edit.Traffic.CLOSED ? 1 : 0;
        }
      }
    }
    return CLOSURE_BYTES * closures;
  }

  public IndexGrowth withClosures(long bytes) {
    return new IndexGrowth(cells, looseBytes, closingBytes + bytes);
  }

  public boolean isNone() {
    return cells.isEmpty() && looseBytes == 0 && closingBytes == 0;
  }

  /** This and what earlier requests will add, which is more than the sum of their costs. */
  public IndexGrowth after(List<IndexGrowth> earlier) {
    Map<Long, OfCell> all = new HashMap<>(cells);
    for (IndexGrowth one : earlier) {
      one.cells.forEach((cell, theirs) ->
          all.merge(cell, theirs, (a, b) -> new OfCell(a.parent, a.size, a.more.plus(b.more))));
    }
    return new IndexGrowth(
        all,
        looseBytes + earlier.stream().mapToLong(IndexGrowth::looseBytes).sum(),
        closingBytes + earlier.stream().mapToLong(IndexGrowth::closingBytes).sum());
  }

  /** The most that each partition grows by. */
  public long[] bytes(int partitions, LongToIntFunction partitionOfCell) {
    long[] bytes = new long[partitions];
    Arrays.fill(bytes, looseBytes / partitions);
    cells.forEach((cell, one) -> {
      bytes[partitionOfCell.applyAsInt(cell)] += one.size.growthBytes(one.more);
      if (one.parent != Names.NO_CELL) {
        bytes[partitionOfCell.applyAsInt(one.parent)] += one.size.cliqueGrowthBytes(one.more);
      }
    });
    return bytes;
  }

  /** The most that one task of each partition holds. */
  public long[] taskBytes(int partitions, LongToIntFunction partitionOfCell) {
    var ofChildren = new LongLongHashMap();
    cells
        .values()
        .forEach(one -> ofChildren.addTo(one.parent, one.size.cliqueGrowthBytes(one.more)));
    long[] bytes = new long[partitions];
    cells.forEach((cell, one) -> {
      int partition = partitionOfCell.applyAsInt(cell);
      bytes[partition] =
          Math.max(
              bytes[partition],
              one.size.taskBytes(one.more) + CellSize.CHILD_COPIES * ofChildren.get(cell));
    });
    return bytes;
  }

  /** Whether a cell would be too large for any node. */
  public boolean overgrowsACell() {
    return cells.values().stream().anyMatch(one -> one.size.isOvergrownBy(one.more));
  }
}
