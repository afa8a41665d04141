package meridian.rules;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A cell's structure by the names of its vertices, while it is being built or changed. */
public final class Draft {
  private final Shape.Site site;
  private final Map<Ends, Pair> pairs = new LinkedHashMap<>();
  private final Map<Long, Child> children = new TreeMap<>();

  /** For each lifted vertex, the cells that keep the edges which need it so. */
  private final Map<Long, List<Long>> lifted = new TreeMap<>();

  /**
   * The vertices from further down that their homes have said exist. Any other stays on the
   * boundary up to the root, so no shortcut leads through a name that a handmade row has made up.
   */
  private final Set<Long> vouched = new HashSet<>();

  /** Each source's members here, so that replacing them looks at no other edge. */
  private final Map<Long, List<Long>> members = new HashMap<>();

  private long maxTriangles = Order.MAX_TRIANGLES;

  private record Ends(long low, long high) {
    static Ends of(long one, long other) {
      return new Ends(Math.min(one, other), Math.max(one, other));
    }
  }

  private record Child(long[] boundary, boolean open) {}

  /** The two edges between two vertices; index 0 leaves the one with the lesser name. */
  private static final class Pair {
    final Ends ends;
    final int[] weights = {-1, -1};
    final int[] loaded = {-1, -1};

    Pair(Ends ends) {
      this.ends = ends;
    }

    boolean isUnused() {
      return (weights[0] & weights[1] & loaded[0] & loaded[1]) == -1;
    }
  }

  /** A finished structure, with its edges' weights and with no time on any arc yet. */
  record Built(Shape shape, Weights weights) {}

  public Draft(Shape.Site site) {
    this.site = site;
  }

  /** A cell as it stands, with these weights on its edges. */
  public static Draft of(Shape shape, int[] weights) {
    Draft draft = new Draft(shape.site());
    if (!shape.open()) {
      draft.maxTriangles = Order.MAX_TRIANGLES_ONCE_CLOSED;
    }
    long[] names = shape.vertices();
    Shape.Edges edges = shape.edges();
    for (int low = 0; low < names.length; low++) {
      for (int p = edges.start()[low]; p < edges.start()[low + 1]; p++) {
        long head = names[edges.heads()[p]];
        draft.put(names[low], head, weights[2 * p], edges.loaded()[2 * p]);
        draft.put(head, names[low], weights[2 * p + 1], edges.loaded()[2 * p + 1]);
      }
    }
    Shape.Children children = shape.children();
    for (int c = 0; c < children.cells().length; c++) {
      long[] boundary = new long[children.size(c)];
      int first = children.start()[c];
      Arrays.setAll(boundary, i -> names[children.vertices()[first + i]]);
      draft.setChild(children.cells()[c], boundary, children.open()[c]);
    }
    Arrays.stream(names, 0, shape.own())
        .filter(vertex -> Names.home(vertex) != shape.cell())
        .forEach(draft::vouch);
    Arrays.stream(shape.lifted()).forEach(draft::vouch);
    long[] reasons = shape.reasons();
    for (int i = 0; i < reasons.length; i += 2) {
      draft.lift(new Edit.Lift(reasons[i], reasons[i + 1]));
    }
    for (long vertex : shape.lifted()) {
      // No edge is kept in the cell itself, so this reason never goes.
      draft.lifted.putIfAbsent(vertex, new ArrayList<>(List.of(shape.cell())));
    }
    return draft;
  }

  /** Adds an edge of the loaded graph. */
  public void load(long from, long to, int weight) {
    put(from, to, weight, weight);
  }

  /** Keeps an edge's place, but neither its weight nor that it was loaded. */
  void unload(long from, long to) {
    put(from, to, -1, -1);
  }

  /** Replaces a source's edges. */
  public void setMembers(long source, long[] vertices) {
    members.getOrDefault(source, List.of()).forEach(old -> pairs.remove(Ends.of(old, source)));
    members.remove(source);
    for (long member : vertices) {
      load(source, member, 0);
    }
  }

  /**
   * Applies a traffic row. Returns 1 if it joins two vertices, -1 if it resets all that joined
   * them, and otherwise 0.
   */
  int set(long from, long to, int weight) {
    boolean known = pairs.containsKey(Ends.of(from, to));
    if (!known && weight < 0) {
      return 0;
    }
    Pair pair = pair(from, to);
    int side = from < to ? 0 : 1;
    pair.weights[side] = weight == Edit.Traffic.RESET ? pair.loaded[side] : weight;
    if (weight == Edit.Traffic.RESET && pair.isUnused()) {
      pairs.remove(pair.ends);
      return -1;
    }
    return known ? 0 : 1;
  }

  int weight(long from, long to) {
    Pair pair = pairs.get(Ends.of(from, to));
    return pair == null ? -1 : pair.weights[from < to ? 0 : 1];
  }

  void setChild(long cell, long[] boundary, boolean open) {
    children.put(cell, new Child(boundary, open));
  }

  void vouch(long vertex) {
    vouched.add(vertex);
  }

  void lift(Edit.Lift lift) {
    vouch(lift.vertex());
    List<Long> keepers = lifted.computeIfAbsent(lift.vertex(), _ -> new ArrayList<>());
    if (lift.undoes()) {
      keepers.remove(Long.valueOf(lift.keeper()));
    } else {
      keepers.add(lift.keeper());
    }
    if (keepers.isEmpty()) {
      lifted.remove(lift.vertex());
    }
  }

  private void put(long from, long to, int weight, int loaded) {
    Pair pair = pair(from, to);
    pair.weights[from < to ? 0 : 1] = weight;
    pair.loaded[from < to ? 0 : 1] = loaded;
  }

  private Pair pair(long one, long other) {
    return pairs.computeIfAbsent(Ends.of(one, other), this::newPair);
  }

  private Pair newPair(Ends ends) {
    if (Names.isSource(ends.high())) {
      members.computeIfAbsent(ends.high(), _ -> new ArrayList<>(1)).add(ends.low());
    }
    return new Pair(ends);
  }

  /** Numbers the vertices and finds the arcs, or leaves the cell open if they would be too many. */
  Built build() {
    Numbering numbering = new Numbering(names());
    Shape.Children provisional = numbering.children();
    Order order = new Order(numbering.own, numbering.real, numbering.names.length, maxTriangles);
    boolean open = !order.find(numbering.ends(pairs.values()), provisional, site.widestBoundary());
    if (!open) {
      numbering.reorder(order.ranks());
    }
    int[] weights = new int[2 * pairs.size()];
    Shape.Edges edges = numbering.edges(weights);
    Shape.Arcs arcs = open ? Order.withoutArcs(edges) : order.arcs();
    int[] natives = new int[site.nativeCount()];
    Arrays.setAll(natives, i -> numbering.local(Names.vertex(site.cell(), i)));
    Shape shape =
        new Shape(
            site,
            open,
            numbering.own,
            numbering.real,
            numbering.vertices(),
            natives,
            lifted.keySet().stream().mapToLong(Long::longValue).toArray(),
            numbering.children(),
            edges,
            arcs,
            reasons());
    int count = shape.arcCount();
    return new Built(
        shape, new Weights(site.cell(), weights, Times.never(count), Times.never(count)));
  }

  private long[] reasons() {
    LongStream.Builder all = LongStream.builder();
    lifted.forEach((vertex, keepers) -> keepers.forEach(keeper -> all.add(vertex).add(keeper)));
    return all.build().toArray();
  }

  /** Every vertex that the cell touches, ascending. */
  private long[] names() {
    LongStream.Builder all = LongStream.builder();
    for (int i = 0; i < site.nativeCount(); i++) {
      all.add(Names.vertex(site.cell(), i));
    }
    for (Ends ends : pairs.keySet()) {
      all.add(Names.home(ends.low()) == site.cell() ? ends.high() : ends.low());
    }
    for (Child child : children.values()) {
      Arrays.stream(child.boundary()).forEach(all);
    }
    long[] sorted = all.build().sorted().toArray();
    int count = 0;
    for (long name : sorted) {
      if (count == 0 || name != sorted[count - 1]) {
        sorted[count++] = name;
      }
    }
    return Arrays.copyOf(sorted, count);
  }

  /** The local number of each name: own vertices first, then the boundary by name. */
  private final class Numbering {
    final long[] names;
    final int[] locals;
    final int own;
    final int real;

    Numbering(long[] names) {
      this.names = names;
      this.locals = new int[names.length];
      this.own = (int) Arrays.stream(names).filter(this::isOwn).count();
      this.real = realCount(names);
      int nextOwn = 0;
      int nextBoundary = own;
      for (int i = 0; i < names.length; i++) {
        locals[i] = isOwn(names[i]) ? nextOwn++ : nextBoundary++;
      }
    }

    private boolean isOwn(long name) {
      boolean exists =
          Names.home(name) == site.cell()
              ? Names.index(name) < site.nativeCount()
              : vouched.contains(name);
      return exists && !lifted.containsKey(name);
    }

    int local(long name) {
      return locals[Arrays.binarySearch(names, name)];
    }

    void reorder(int[] ranks) {
      Arrays.setAll(locals, i -> ranks[locals[i]]);
    }

    long[] vertices() {
      long[] vertices = new long[names.length];
      for (int i = 0; i < names.length; i++) {
        vertices[locals[i]] = names[i];
      }
      return vertices;
    }

    int[] ends(Collection<Pair> all) {
      int[] ends = new int[2 * all.size()];
      int at = 0;
      for (Pair pair : all) {
        ends[at++] = local(pair.ends.low());
        ends[at++] = local(pair.ends.high());
      }
      return ends;
    }

    Shape.Children children() {
      int count = children.size();
      long[] cells = children.keySet().stream().mapToLong(Long::longValue).toArray();
      List<Child> all = new ArrayList<>(children.values());
      boolean[] open = new boolean[count];
      int[] reals = new int[count];
      int[] start = new int[count + 1];
      for (int c = 0; c < count; c++) {
        open[c] = all.get(c).open();
        reals[c] = realCount(all.get(c).boundary());
        start[c + 1] = start[c] + all.get(c).boundary().length;
      }
      int[] vertices =
          all.stream()
              .flatMapToLong(child -> Arrays.stream(child.boundary()))
              .mapToInt(this::local)
              .toArray();
      return new Shape.Children(cells, open, reals, start, vertices);
    }

    /** Lists the pairs under their lower ends, and fills in their weights. */
    Shape.Edges edges(int[] weights) {
      int[] ends = ends(pairs.values());
      long[] sorted = new long[pairs.size()];
      int[] start = new int[names.length + 1];
      for (int p = 0; p < sorted.length; p++) {
        int low = Math.min(ends[2 * p], ends[2 * p + 1]);
        sorted[p] = (long) low << 32 | Math.max(ends[2 * p], ends[2 * p + 1]);
        start[low + 1]++;
      }
      Arrays.sort(sorted);
      Order.accumulate(start);
      int[] heads = new int[sorted.length];
      Arrays.setAll(heads, p -> (int) sorted[p]);
      Shape.Edges edges = new Shape.Edges(start, heads, new int[weights.length]);
      int at = 0;
      for (Pair pair : pairs.values()) {
        int slot = edges.slot(ends[at], ends[at + 1]);
        for (int side = 0; side < 2; side++) {
          weights[slot ^ side] = pair.weights[side];
          edges.loaded()[slot ^ side] = pair.loaded[side];
        }
        at += 2;
      }
      return edges;
    }
  }

  private static int realCount(long[] ascendingNames) {
    int count = ascendingNames.length;
    while (count > 0 && Names.isSource(ascendingNames[count - 1])) {
      count--;
    }
    return count;
  }
}
