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
import meridian.graph.BadInputException;
import meridian.graph.Earth;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.rules.Catalog;
import meridian.rules.Cell;
import meridian.rules.Draft;
import meridian.rules.Edit;
import meridian.rules.IdPage;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Standing;

/** Makes every tuple of a graph's index, from the leaves up and on all cores. */
final class Builder {
  private static final int IDS_PER_PAGE = 4096;

  /** What a parent needs of a finished child. */
  private record Finished(Edit.Reshaped outline, Box box, float speed) {}

  private final Graph graph;
  private final CellTree root;
  private final int widestBoundary;
  private final long[] names;
  private final List<Standing> origins;
  private final Map<Long, List<Edit.Members>> membersByCell = new HashMap<>();

  /** The edges that belong to their head's cell, as tail and edge number, by that cell. */
  private final Map<Long, LongArrayList> incomingByCell = new HashMap<>();

  Builder(Graph graph, List<Origin> origins, CellTree root, int widestBoundary) {
    this.graph = graph;
    this.root = root;
    this.widestBoundary = widestBoundary;
    this.names = new long[graph.vertexCount()];
    name(root);
    this.origins =
        origins.stream().map(origin -> RoadIndex.standing(origin, this::nameOfId)).toList();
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

  private void name(CellTree tree) {
    for (int i = 0; i < tree.natives().length; i++) {
      names[tree.natives()[i]] = Names.vertex(tree.cell(), i);
    }
    tree.children().parallelStream().forEach(this::name);
  }

  /** Refuses origins that could not be built. */
  static void check(Graph graph, List<Origin> origins) {
    origins.forEach(origin -> RoadIndex.standing(origin, id -> vertexOf(graph, id)));
  }

  long nameOfId(long id) {
    return names[vertexOf(graph, id)];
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
    long[] firstIds = new long[Math.ceilDiv(names.length, IDS_PER_PAGE)];
    IntStream.range(0, firstIds.length)
        .parallel()
        .forEach(page -> {
          firstIds[page] = graph.ids()[page * IDS_PER_PAGE];
          out.accept(idPage(page));
        });
    return new Catalog(Catalog.KEY, names.length, graph.edgeCount(), root.cell(), firstIds);
  }

  private IdPage idPage(int page) {
    int from = page * IDS_PER_PAGE;
    int to = Math.min(names.length, from + IDS_PER_PAGE);
    boolean gapless = graph.ids()[to - 1] - graph.ids()[from] == to - 1 - from;
    long[] ids = gapless ? new long[0] : Arrays.copyOfRange(graph.ids(), from, to);
    return new IdPage(page, ids, Arrays.copyOfRange(names, from, to));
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
    Finished finished = summary(cell.outline(), natives, speed, children);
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

  private Finished summary(
      Edit.Reshaped outline, int[] natives, float ownSpeed, List<Finished> children) {
    Box box = Box.EMPTY;
    float speed = ownSpeed;
    Graph.Coordinates at = graph.coordinates();
    for (int i = 0; at != null && i < natives.length; i++) {
      box = box.union(Box.of(at.longitudes()[natives[i]], at.latitudes()[natives[i]]));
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
