package meridian.index;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.graph.Earth;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.SplitMap;
import meridian.rules.Catalog;
import meridian.rules.Cell;
import meridian.rules.Draft;
import meridian.rules.Edit;
import meridian.rules.IdPage;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Standing;
import org.jspecify.annotations.Nullable;

/** Makes every tuple of a graph's index, from the leaves up and on all cores. */
final class Builder implements Segment.Finder {
  private static final int IDS_PER_PAGE = 4096;

  /** What a parent needs of a finished child. */
  private record Finished(Edit.Reshaped outline, Box box, float speed) {}

  /** The graph as its file has it. */
  private final Graph input;

  /** The same, with a map's nodes split. */
  private final Graph graph;

  private final CellTree root;
  private final int widestBoundary;
  private final long map;
  private final long[] names;
  private final List<Standing> origins;
  private final Map<Long, List<Edit.Members>> membersByCell = new HashMap<>();

  /** The edges that belong to their head's cell, as tail and edge number, by that cell. */
  private final Map<Long, LongArrayList> incomingByCell = new HashMap<>();

  Builder(Graph input, List<Origin> origins, CellTree cells, int widestBoundary) {
    this(input, origins, cells, widestBoundary, 0);
  }

  /** {@code map} is its number among the space's maps. */
  Builder(Graph input, List<Origin> origins, CellTree cells, int widestBoundary, long map) {
    this.map = map;
    SplitMap split = input.split();
    this.input = input;
    this.graph = split == null ? input : split.graph();
    this.root = split == null ? cells : withCopies(cells, split.firstVertex());
    this.widestBoundary = widestBoundary;
    this.names = new long[graph.vertexCount()];
    name(root);
    this.origins = origins.stream().map(this::standing).toList();
    for (Standing origin : this.origins) {
      origin
          .membersByCell()
          .forEach((cell, members) ->
              membersByCell
                  .computeIfAbsent(cell, _ -> new ArrayList<>())
                  .add(new Edit.Members(origin.source(), members)));
    }
    for (int tail = 0; tail < names.length; tail++) {
      for (int edge = graph.firstEdge()[tail]; edge < graph.firstEdge()[tail + 1]; edge++) {
        long entry = Names.entry(names[tail], names[graph.heads()[edge]]);
        if (entry != Names.home(names[tail])) {
          incomingByCell
              .computeIfAbsent(entry, _ -> new LongArrayList())
              .add((long) tail << 32 | edge);
        }
      }
    }
  }

  /** Copies share their node's cell, so that one task sets all the edges of a segment. */
  private static CellTree withCopies(CellTree tree, int[] firstVertex) {
    return CellTree.of(
        tree.cell(),
        Arrays.stream(tree.natives())
            .flatMap(node -> IntStream.range(firstVertex[node], firstVertex[node + 1]))
            .toArray(),
        tree.children().stream().map(child -> withCopies(child, firstVertex)).toList());
  }

  private void name(CellTree tree) {
    for (int i = 0; i < tree.natives().length; i++) {
      names[tree.natives()[i]] = Names.vertex(tree.cell(), i);
    }
    tree.children().parallelStream().forEach(this::name);
  }

  /** Refuses origins that could not be built. */
  static void check(Graph graph, List<Origin> origins) {
    origins.forEach(origin -> RoadIndex.standing(origin, id -> vertexOf(graph, id), 0));
  }

  long map() {
    return map;
  }

  Standing standing(Origin origin) {
    return RoadIndex.standing(origin, this::startOf, map);
  }

  /** The keys of all that it makes outside the cells, and of a spare catalog. */
  long[] keys() {
    return keys(map, pageCount(), origins);
  }

  static long[] keys(long map, int pages, List<Standing> origins) {
    LongStream.Builder keys = LongStream.builder().add(Catalog.spareKey(map));
    IntStream.range(0, pages).forEach(page -> keys.add(Catalog.pageKey(map, page)));
    origins.forEach(origin -> keys.add(origin.source()));
    return keys.build().toArray();
  }

  private int pageCount() {
    return (input.isMap() ? 1 : 0) + Math.ceilDiv(input.vertexCount(), IDS_PER_PAGE);
  }

  long nameOfId(long id) {
    return nameOfNode(vertexOf(input, id));
  }

  private long nameOfNode(int node) {
    SplitMap split = input.split();
    return names[split == null ? node : split.end(node)];
  }

  private long startOf(long id) {
    SplitMap split = input.split();
    return split == null ? nameOfId(id) : names[split.start(vertexOf(input, id))];
  }

  @Override
  public boolean knows(long id) {
    return input.vertexOf(id) >= 0;
  }

  @Override
  public @Nullable Segment segment(long from, long to) {
    int tail = input.vertexOf(from);
    int head = input.vertexOf(to);
    SplitMap split = input.split();
    if (tail < 0 || head < 0) {
      return null;
    }
    if (split == null) {
      return Segment.single(names[tail], names[head]);
    }
    // A node's vertices follow one another both in the graph and in their names.
    long tailOffset = nameOfNode(tail) - split.end(tail);
    long headOffset = nameOfNode(head) - split.end(head);
    return Segment.between(
        Arrays.copyOfRange(names, split.start(tail), split.firstVertex()[tail + 1]),
        Arrays.copyOfRange(names, split.start(head), split.firstVertex()[head + 1]),
        (one, other) -> graph.edge((int) (one - tailOffset), (int) (other - headOffset)) >= 0);
  }

  private static int vertexOf(Graph graph, long id) {
    int vertex = graph.vertexOf(id);
    if (vertex < 0) {
      throw new BadInputException("an origin has the vertex " + id + ", which the graph lacks");
    }
    return vertex;
  }

  /**
   * Hands out everything but the catalog, from several threads, and returns that.
   *
   * @param built told of each count of vertices whose cell is finished
   */
  Catalog build(Consumer<Record> out, IntConsumer built) {
    build(root, Names.NO_CELL, out, built);
    origins.forEach(out);
    int marks = input.isMap() ? 1 : 0;
    long[] firstIds = new long[pageCount()];
    if (input.isMap()) {
      firstIds[0] = Nodes.MAP_MARK;
      out.accept(new IdPage(Catalog.pageKey(map, 0), new long[0], new long[0]));
    }
    IntStream.range(marks, firstIds.length)
        .parallel()
        .forEach(page -> {
          int from = (page - marks) * IDS_PER_PAGE;
          firstIds[page] = input.ids()[from];
          out.accept(idPage(page, from));
        });
    return new Catalog(
        Catalog.KEY,
        input.vertexCount(),
        input.edgeCount(),
        root.cell(),
        firstIds,
        map,
        Names.number(root.firstCell()));
  }

  private IdPage idPage(int page, int from) {
    int to = Math.min(input.vertexCount(), from + IDS_PER_PAGE);
    boolean gapless = input.ids()[to - 1] - input.ids()[from] == to - 1 - from;
    long[] ids = gapless ? new long[0] : Arrays.copyOfRange(input.ids(), from, to);
    return new IdPage(
        Catalog.pageKey(map, page),
        ids,
        IntStream.range(from, to).mapToLong(this::nameOfNode).toArray());
  }

  private Finished build(CellTree tree, long parent, Consumer<Record> out, IntConsumer built) {
    List<Finished> children =
        tree.children().parallelStream()
            .map(child -> build(child, tree.cell(), out, built))
            .toList();
    int[] natives = tree.natives();
    Draft draft =
        new Draft(
            new Shape.Site(tree.cell(), parent, tree.firstCell(), natives.length, widestBoundary));
    float speed = loadEdges(tree, draft);
    for (Edit.Members members : membersByCell.getOrDefault(tree.cell(), List.of())) {
      draft.setMembers(members.source(), members.vertices());
    }
    Cell cell = Cell.build(draft, children.stream().map(Finished::outline).toList());
    cell.tuples().forEach(out);
    Finished finished = summary(cell.outline(), boxed(tree), speed, children);
    out.accept(places(tree, children, finished));
    built.accept(natives.length);
    return finished;
  }

  /** Gives a draft its edges, and returns the greatest speed among them. */
  private float loadEdges(CellTree tree, Draft draft) {
    float speed = 0;
    for (int tail : tree.natives()) {
      for (int edge = graph.firstEdge()[tail]; edge < graph.firstEdge()[tail + 1]; edge++) {
        if (Names.entry(names[tail], names[graph.heads()[edge]]) == tree.cell()) {
          speed = Math.max(speed, loadEdge(draft, tail, edge));
        }
      }
    }
    for (long incoming : incomingByCell.getOrDefault(tree.cell(), new LongArrayList()).toArray()) {
      speed = Math.max(speed, loadEdge(draft, (int) (incoming >>> 32), (int) incoming));
    }
    return speed;
  }

  private float loadEdge(Draft draft, int tail, int edge) {
    int head = graph.heads()[edge];
    draft.load(names[tail], names[head], graph.weights()[edge]);
    Graph.Coordinates at = graph.coordinates();
    return at == null ? 0 : Atlas.speed(Earth.metres(at, tail, head), graph.weights()[edge]);
  }

  /** A map's boxes hold whole segments, because a position may snap to any point of one. */
  private int[] boxed(CellTree tree) {
    if (!input.isMap()) {
      return tree.natives();
    }
    IntStream heads =
        Arrays.stream(tree.natives())
            .flatMap(tail ->
                Arrays.stream(graph.heads(), graph.firstEdge()[tail], graph.firstEdge()[tail + 1])
                    .filter(head -> Names.entry(names[tail], names[head]) == tree.cell()));
    IntStream tails =
        Arrays.stream(incomingByCell.getOrDefault(tree.cell(), new LongArrayList()).toArray())
            .mapToInt(incoming -> (int) (incoming >>> 32));
    return IntStream.concat(Arrays.stream(tree.natives()), IntStream.concat(heads, tails))
        .toArray();
  }

  private Finished summary(
      Edit.Reshaped outline, int[] boxed, float ownSpeed, List<Finished> children) {
    Box box = Box.EMPTY;
    float speed = ownSpeed;
    Graph.Coordinates at = graph.coordinates();
    for (int i = 0; at != null && i < boxed.length; i++) {
      box = box.union(Box.of(at.longitudes()[boxed[i]], at.latitudes()[boxed[i]]));
    }
    for (Finished child : children) {
      box = box.union(child.box());
      speed = Math.max(speed, child.speed());
    }
    return new Finished(outline, box, speed);
  }

  private Places places(CellTree tree, List<Finished> children, Finished whole) {
    int[] natives = tree.natives();
    long[] ids = Arrays.stream(natives).mapToLong(v -> graph.ids()[v]).toArray();
    Graph.Coordinates at = graph.coordinates();
    if (at == null || names.length == 0) {
      return new Places(tree.cell(), ids, new int[0], new int[0], new int[0], new float[0]);
    }
    int[] boxes = new int[4 * children.size() + 4];
    float[] speeds = new float[children.size() + 1];
    for (int i = 0; i < speeds.length; i++) {
      Finished part = i < children.size() ? children.get(i) : whole;
      Box box = part.box();
      System.arraycopy(
          new int[] {box.west(), box.south(), box.east(), box.north()}, 0, boxes, 4 * i, 4);
      speeds[i] = part.speed();
    }
    return new Places(
        tree.cell(),
        ids,
        Arrays.stream(natives).map(v -> at.longitudes()[v]).toArray(),
        Arrays.stream(natives).map(v -> at.latitudes()[v]).toArray(),
        boxes,
        speeds);
  }
}
