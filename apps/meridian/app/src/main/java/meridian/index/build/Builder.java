package meridian.index.build;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.cut.Excerpt;
import meridian.graph.Earth;
import meridian.graph.Graph;
import meridian.graph.SplitMap;
import meridian.index.position.Atlas;
import meridian.index.position.Box;
import meridian.rules.Cell;
import meridian.rules.Draft;
import meridian.rules.Edit;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;

/** Makes the tuples of the cells of one excerpt, from the leaves up and on all cores. */
public final class Builder {
  /**
   * What a parent needs of a finished child.
   *
   * @param firstCell the least of its subtree
   */
  public record Finished(Edit.Reshaped outline, long firstCell, Places places) {}

  /** The excerpt's graph, with a map's nodes split. */
  private final Graph graph;

  private final Register register;
  private final boolean isMap;

  /** Gives, for a node's own vertex here, the node's number in the whole graph. */
  private final IntUnaryOperator nodes;

  private final CellTree root;
  private final int widestBoundary;
  private final long[] names;
  private final Map<Long, List<Edit.Members>> membersByCell;

  /** The edges that belong to their head's cell, as tail and edge number, by that cell. */
  private final Map<Long, LongArrayList> incomingByCell = new HashMap<>();

  /** Enters its vertices' names in the register, which must have those of the excerpt's rim. */
  Builder(Excerpt excerpt, CellTree cells, Register register, int widestBoundary) {
    SplitMap split = register.split(excerpt);
    this.register = register;
    this.isMap = split != null;
    this.graph = split == null ? excerpt.graph() : split.graph();
    this.root = split == null ? cells : withCopies(cells, split.firstVertex());
    int[] vertices = excerpt.vertices();
    this.nodes =
        own -> vertices[split == null ? own : Arrays.binarySearch(split.firstVertex(), own)];
    this.widestBoundary = widestBoundary;
    this.names = new long[graph.vertexCount()];
    name(root);
    for (int node = 0; node < excerpt.vertices().length; node++) {
      int own = split == null ? node : split.end(node);
      if (node < excerpt.members()) {
        register.enter(excerpt.vertices()[node], names[own]);
        continue;
      }
      for (int v = own; v < (split == null ? own + 1 : split.end(node + 1)); v++) {
        names[v] = register.nameOf(excerpt.vertices()[node]) + v - own;
      }
    }
    membersByCell = register.membersIn(excerpt);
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
    return new CellTree(
        tree.cell(),
        Arrays.stream(tree.natives())
            .flatMap(node -> IntStream.range(firstVertex[node], firstVertex[node + 1]))
            .toArray(),
        tree.children().stream().map(child -> withCopies(child, firstVertex)).toList());
  }

  private void name(CellTree tree) {
    CellTree.requireNames(tree.natives().length);
    for (int i = 0; i < tree.natives().length; i++) {
      names[tree.natives()[i]] = Names.vertex(tree.cell(), i);
    }
    tree.children().forEach(this::name);
  }

  /**
   * Hands out every tuple but the root's {@link Places}, from several threads.
   *
   * @param below the root's children, if they were built from other excerpts
   */
  Finished build(long parent, List<Finished> below, Consumer<Record> out) {
    return build(root, parent, below, out);
  }

  private Finished build(CellTree tree, long parent, List<Finished> below, Consumer<Record> out) {
    List<Finished> own =
        tree.children().parallelStream()
            .map(child -> build(child, tree.cell(), List.of(), out))
            .toList();
    own.forEach(child -> out.accept(child.places()));
    List<Finished> children = new ArrayList<>(below);
    children.addAll(own);
    long firstCell = children.isEmpty() ? tree.cell() : children.getFirst().firstCell();
    Draft draft =
        new Draft(
            new Shape.Site(tree.cell(), parent, firstCell, tree.natives().length, widestBoundary));
    float speed = loadEdges(tree, draft);
    for (Edit.Members members : membersByCell.getOrDefault(tree.cell(), List.of())) {
      draft.setMembers(members.source(), members.vertices());
    }
    Cell cell = Cell.build(draft, children.stream().map(Finished::outline).toList());
    cell.tuples().forEach(out);
    Places places = places(tree, speed, children);
    register.streetsOf(places, i -> nodes.applyAsInt(tree.natives()[i])).ifPresent(out);
    return new Finished(cell.outline(), firstCell, places);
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
    if (!isMap) {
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

  private Places places(CellTree tree, float ownSpeed, List<Finished> children) {
    int[] natives = tree.natives();
    long[] ids = Arrays.stream(natives).mapToLong(v -> graph.ids()[v]).toArray();
    Graph.Coordinates at = graph.coordinates();
    if (at == null) {
      return new Places(tree.cell(), ids, new int[0], new int[0], new int[0], new float[0]);
    }
    Box whole = Box.EMPTY;
    for (int vertex : boxed(tree)) {
      whole = whole.union(Box.of(at.longitudes()[vertex], at.latitudes()[vertex]));
    }
    int count = children.size();
    int[] boxes = new int[4 * count + 4];
    float[] speeds = new float[count + 1];
    speeds[count] = ownSpeed;
    for (int i = 0; i < count; i++) {
      Places child = children.get(i).places();
      int last = child.speeds().length - 1;
      System.arraycopy(child.boxes(), 4 * last, boxes, 4 * i, 4);
      whole = whole.union(Box.at(boxes, i));
      speeds[i] = child.speeds()[last];
      speeds[count] = Math.max(speeds[count], speeds[i]);
    }
    int[] own = {whole.west(), whole.south(), whole.east(), whole.north()};
    System.arraycopy(own, 0, boxes, 4 * count, 4);
    return new Places(
        tree.cell(),
        ids,
        Arrays.stream(natives).map(v -> at.longitudes()[v]).toArray(),
        Arrays.stream(natives).map(v -> at.latitudes()[v]).toArray(),
        boxes,
        speeds);
  }
}
