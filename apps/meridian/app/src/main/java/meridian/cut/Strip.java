package meridian.cut;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import meridian.graph.Block;

/**
 * Cuts a territory that is too large to hold, along one direction. Only the blocks in a strip
 * across its middle are read. Those before and after it are the two ends of a {@link Flow}, and
 * take part through the vertices at which their edges leave them, so a railway that jumps the strip
 * is cut too.
 */
public final class Strip {
  public static final List<IntBinaryOperator> AXES = List.of((x, _) -> x, (_, y) -> y);

  /** These mostly give wider cuts, so they are tried second and given up early. */
  public static final List<IntBinaryOperator> DIAGONALS = List.of((x, y) -> x + y, (x, y) -> x - y);

  /** Measured, with the garbage that building the strip's graph leaves. */
  private static final int BYTES_PER_VERTEX = 70;

  /** A strip has this many vertices for each on the side of a square: about 20 towns across. */
  private static final int WIDTH = 1000;

  private static final int MOST_VERTICES = 12_000_000;

  /** Two lanes of this many vertices fit a core's share of the cache. */
  private static final int LANE_VERTICES = 100_000;

  /** A territory in three, with no edge between the left and the right. */
  public record Sides(VertexSet left, int[] middle, VertexSet right) {
    public double cost() {
      return Cut.cost(middle.length, left.size(), right.size());
    }
  }

  private final Overview overview;
  private final VertexSet territory;
  private final IntBinaryOperator direction;

  /** For each slot, its end of the flow, or 0 in the strip. */
  private final byte[] ends;

  /** For each slot, the flow's number for its first member; the ends' vertices come last. */
  private final int[] offsets;

  private final int inside;
  private final IntIntHashMap portalNumbers = new IntIntHashMap();
  private final IntArrayList portals = new IntArrayList();

  private Strip(Overview overview, VertexSet territory, IntBinaryOperator direction) {
    this.overview = overview;
    this.territory = territory;
    this.direction = direction;
    ends = new byte[territory.slots()];
    markEnds();
    offsets = new int[ends.length + 1];
    for (int slot = 0; slot < ends.length; slot++) {
      offsets[slot + 1] = offsets[slot] + (ends[slot] == 0 ? count(slot) : 0);
    }
    inside = offsets[ends.length];
  }

  /** Empty if it is sure to cost more than {@code toBeat}. The territory must touch two blocks. */
  public static Optional<Sides> cut(
      Overview overview, VertexSet territory, IntBinaryOperator direction, double toBeat) {
    var strip = new Strip(overview, territory, direction);
    Flow flow = strip.flow();
    int count = Math.clamp(strip.inside / LANE_VERTICES, 1, Byte.MAX_VALUE);
    double half = territory.size() / 2.0;
    return flow.cut(strip.lanes(count), count, paths -> Cut.cost(paths, half, half) > toBeat)
        .map(strip::sides);
  }

  /** The heap that one cut takes. */
  public static long bytes(VertexSet territory) {
    return (long) BYTES_PER_VERTEX * width(territory);
  }

  private static int width(VertexSet territory) {
    double share = (1 - 2 * Flow.END_SHARE) * territory.size();
    return (int) Math.min(share, Math.min(WIDTH * Math.sqrt(territory.size()), MOST_VERTICES));
  }

  private int count(int slot) {
    return territory.members(slot).cardinality();
  }

  private int position(int slot) {
    int block = territory.block(slot);
    return direction.applyAsInt(overview.x(block), overview.y(block));
  }

  private void markEnds() {
    List<Integer> order =
        IntStream.range(0, ends.length)
            .boxed()
            .sorted(Comparator.comparingInt(this::position))
            .toList();
    int endSize = (territory.size() - width(territory)) / 2;
    int before = 0;
    for (int slot : order) {
      int centre = before + count(slot) / 2;
      ends[slot] =
          centre < endSize ? Flow.NEAR : centre > territory.size() - endSize ? Flow.FAR : 0;
      before += count(slot);
    }
    ends[order.getFirst()] = Flow.NEAR;
    ends[order.getLast()] = Flow.FAR;
  }

  private Sides sides(Cut cut) {
    var isLeft = new BitSet();
    Arrays.stream(cut.left()).forEach(isLeft::set);
    var left = new TreeMap<Integer, BitSet>();
    var right = new TreeMap<Integer, BitSet>();
    for (int slot = 0; slot < ends.length; slot++) {
      int block = territory.block(slot);
      BitSet members = territory.members(slot);
      if (ends[slot] != 0) {
        (ends[slot] == Flow.NEAR ? left : right).put(block, members);
        continue;
      }
      BitSet[] halves = {new BitSet(), new BitSet()};
      for (int i = members.nextSetBit(0), v = offsets[slot];
          i >= 0;
          i = members.nextSetBit(i + 1)) {
        halves[isLeft.get(v++) ? 0 : 1].set(i);
      }
      left.put(block, halves[0]);
      right.put(block, halves[1]);
    }
    int[] middle = Arrays.stream(cut.middle()).map(this::outside).toArray();
    VertexSet cutOut = VertexSet.of(overview.parts(), middle);
    return new Sides(
        new VertexSet(overview.parts(), left).without(cutOut),
        middle,
        new VertexSet(overview.parts(), right).without(cutOut));
  }

  /** Shares the strip's blocks out along its length. The ends' vertices go with the nearest. */
  private byte[] lanes(int count) {
    int dx = direction.applyAsInt(1, 0);
    int dy = direction.applyAsInt(0, 1);
    Comparator<Integer> along =
        Comparator.comparingLong(slot ->
            (long) dy * overview.x(territory.block(slot))
                - (long) dx * overview.y(territory.block(slot)));
    byte[] slotLanes = new byte[ends.length];
    byte[] lanes = new byte[inside + portals.size()];
    long before = 0;
    for (int slot : IntStream.range(0, ends.length).boxed().sorted(along).toList()) {
      slotLanes[slot] = (byte) (before * count / (inside + 1));
      Arrays.fill(lanes, offsets[slot], offsets[slot + 1], slotLanes[slot]);
      before += offsets[slot + 1] - offsets[slot];
    }
    for (int portal = 0; portal < portals.size(); portal++) {
      lanes[inside + portal] = slotLanes[territory.slotOf(portals.get(portal))];
    }
    return lanes;
  }

  private Flow flow() {
    int[] between = pairsBetweenBlocks();
    int[] positions = new int[inside + portals.size()];
    byte[] vertexEnds = new byte[positions.length];
    for (int portal = 0; portal < portals.size(); portal++) {
      int slot = territory.slotOf(portals.get(portal));
      vertexEnds[inside + portal] = ends[slot];
      positions[inside + portal] = ends[slot] == Flow.FAR ? Integer.MAX_VALUE : Integer.MIN_VALUE;
    }
    List<int[]> pairs = new ArrayList<>(List.of(between));
    pairs.addAll(
        IntStream.range(0, ends.length)
            .parallel()
            .filter(slot -> ends[slot] == 0)
            .mapToObj(slot -> pairsWithin(slot, positions))
            .toList());
    int[] first = new int[positions.length + 1];
    pairs.forEach(some -> Arrays.stream(some).forEach(vertex -> first[vertex]++));
    Arrays.parallelPrefix(first, Math::addExact);
    int[] neighbours = new int[first[positions.length]];
    for (int[] some : pairs) {
      for (int i = 0; i < some.length; i++) {
        neighbours[--first[some[i]]] = some[i ^ 1];
      }
    }
    return new Flow(first, neighbours, positions, vertexEnds);
  }

  private int[] pairsBetweenBlocks() {
    var pairs = new IntArrayList();
    for (int slot = 0; slot < ends.length; slot++) {
      int[] edges = overview.entering(territory.block(slot));
      for (int i = 0; i < edges.length; i += 3) {
        int tailSlot = territory.slotOf(edges[i]);
        if (tailSlot >= 0
            && (ends[slot] == 0 || ends[slot] != ends[tailSlot])
            && territory.members(slot).get(edges[i + 1] - territory.firstOf(slot))) {
          pairs.add(number(tailSlot, edges[i]), number(slot, edges[i + 1]));
        }
      }
    }
    return pairs.toArray();
  }

  private int number(int slot, int vertex) {
    if (ends[slot] == 0) {
      return offsets[slot] + territory.rank(slot, vertex);
    }
    if (portalNumbers.putIfAbsent(vertex, inside + portals.size())) {
      portals.add(vertex);
    }
    return portalNumbers.get(vertex);
  }

  /** The whole graph's number for one of the flow's vertices. */
  private int outside(int number) {
    if (number >= inside) {
      return portals.get(number - inside);
    }
    int slot = Arrays.binarySearch(offsets, number);
    slot = slot < 0 ? ~slot - 1 : slot;
    while (offsets[slot + 1] <= number) {
      slot++;
    }
    return territory.firstOf(slot)
        + territory.members(slot).stream().skip(number - offsets[slot]).findFirst().orElseThrow();
  }

  /** The ends of a block's own edges, with a two-way road listed once. */
  private int[] pairsWithin(int slot, int[] positions) {
    Block block = overview.parts().block(territory.block(slot));
    BitSet members = territory.members(slot);
    int[] numbers = territory.numbers(slot, offsets[slot]);
    var pairs = new IntArrayList(block.heads().length * 5 / 4);
    for (int i = members.nextSetBit(0); i >= 0; i = members.nextSetBit(i + 1)) {
      positions[numbers[i]] = direction.applyAsInt(block.x()[i], block.y()[i]);
      int tail = block.first() + i;
      for (int e = block.firstEdge()[i]; e < block.firstEdge()[i + 1]; e++) {
        int head = block.heads()[e];
        if (block.has(head)
            && numbers[head - block.first()] >= 0
            && (tail < head || block.edge(/* tail= */ head, /* head= */ tail) < 0)) {
          pairs.add(numbers[i], numbers[head - block.first()]);
        }
      }
    }
    return pairs.toArray();
  }
}
