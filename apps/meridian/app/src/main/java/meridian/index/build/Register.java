package meridian.index.build;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.cut.Excerpt;
import meridian.graph.BadInputException;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Copy;
import meridian.graph.GraphParts;
import meridian.graph.Networks;
import meridian.graph.Origin;
import meridian.graph.Pace;
import meridian.graph.SplitMap;
import meridian.graph.SplitNode;
import meridian.graph.StoredMap;
import meridian.graph.StoredSplit;
import meridian.index.Nodes;
import meridian.index.Standings;
import meridian.index.traffic.Segment;
import meridian.rules.Catalog;
import meridian.rules.Edit;
import meridian.rules.IdPage;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Standing;
import meridian.rules.Streets;
import org.jspecify.annotations.Nullable;

/**
 * The names that a load has given to a graph's vertices, kept outside the heap, and the tuples that
 * need them all: origins and pages of ids.
 */
public final class Register implements Segment.Finder {
  public static final int IDS_PER_PAGE = 4096;

  private final GraphParts parts;
  private final long map;
  private final List<Origin> origins;
  private final Column names;

  /** Null unless the graph is a map. */
  private final @Nullable StoredSplit split;

  private final @Nullable StreetRows streets;

  /** The sources of the sets of origins that each vertex belongs to. */
  private final IntObjectHashMap<LongArrayList> sourcesByMember = new IntObjectHashMap<>();

  /** {@code map} is its number among the space's maps. */
  public Register(GraphParts parts, List<Origin> origins, long map, Columns columns) {
    this.parts = parts;
    this.map = map;
    this.origins = origins;
    names = columns.longs(parts.vertexCount());
    StoredMap whole = parts.map();
    split = whole == null ? null : whole.split();
    streets =
        whole == null || whole.streets() == null
            ? null
            : new StreetRows(whole.nodes(), whole.streets());
    for (Origin origin : origins) {
      Standing numbered =
          Standings.standing(origin, id -> vertexOf(parts, id), this::sharesSource, map);
      for (long member : numbered.isSet() ? numbered.members() : new long[0]) {
        sourcesByMember.putIfAbsent((int) member, new LongArrayList());
        sourcesByMember.get((int) member).add(numbered.source());
      }
    }
  }

  /** Refuses origins that could not be built. */
  public static void check(GraphParts parts, List<Origin> origins) {
    origins.forEach(origin -> Standings.standing(origin, id -> vertexOf(parts, id), _ -> true, 0));
  }

  private static int vertexOf(GraphParts parts, long id) {
    int vertex = parts.vertexOf(id);
    if (vertex < 0) {
      throw new BadInputException("an origin has the vertex " + id + ", which the graph lacks");
    }
    return vertex;
  }

  public long map() {
    return map;
  }

  void enter(int vertex, long name) {
    names.setLong(vertex, name);
  }

  /** Learns the names in a cell that another loader has built. */
  void enter(Places places) {
    for (int i = 0; i < places.ids().length; i++) {
      if (!Copy.isCopy(places.ids()[i])) {
        enter(parts.vertexOf(places.ids()[i]), Names.vertex(places.cell(), i));
      }
    }
  }

  public long nameOf(int vertex) {
    return names.longAt(vertex);
  }

  long nameOfId(long id) {
    return nameOf(vertexOf(parts, id));
  }

  /** How many names a vertex has: its own, and in a map those of its copies, which follow. */
  public int countOf(int vertex) {
    return split == null ? 1 : split.labels(vertex).length;
  }

  private boolean sharesSource(long id) {
    return split == null
        || !split.hasZones()
        || Networks.startsOnMain(split.labels(vertexOf(parts, id)), 0);
  }

  private long startOf(long id) {
    return nameOfId(id) + Math.min(1, countOf(vertexOf(parts, id)) - 1);
  }

  /** What a car may drive in an excerpt, if the graph is a map. */
  @Nullable SplitMap split(Excerpt excerpt) {
    return split == null ? null : split.of(excerpt.vertices(), excerpt.members());
  }

  /**
   * The row that goes beside a cell's places, if the graph is a map.
   *
   * @param nodes gives, for the index of a place that is no copy, its vertex in the whole graph
   */
  Optional<Streets> streetsOf(Places cell, IntUnaryOperator nodes) {
    return Optional.ofNullable(streets).map(rows -> rows.of(cell, nodes));
  }

  /** The members of sets of origins among an excerpt's own vertices, by their cell. */
  Map<Long, List<Edit.Members>> membersIn(Excerpt excerpt) {
    Map<Long, LongStream.Builder> bySource = new TreeMap<>();
    for (int v = 0; v < excerpt.members(); v++) {
      LongArrayList sources = sourcesByMember.get(excerpt.vertices()[v]);
      for (int i = 0; sources != null && i < sources.size(); i++) {
        bySource
            .computeIfAbsent(sources.get(i), _ -> LongStream.builder())
            .add(startOf(excerpt.graph().ids()[v]));
      }
    }
    Map<Long, List<Edit.Members>> byCell = new HashMap<>();
    bySource.forEach((source, members) ->
        members
            .build()
            .boxed()
            .collect(Collectors.groupingBy(Names::home))
            .forEach((cell, here) ->
                byCell
                    .computeIfAbsent(cell, _ -> new ArrayList<>())
                    .add(new Edit.Members(source, here.stream().mapToLong(v -> v).toArray()))));
    return byCell;
  }

  public Standing standing(Origin origin) {
    return Standings.standing(origin, this::startOf, this::sharesSource, map);
  }

  /** The keys of all that it makes, and of a spare catalog. */
  public long[] keys() {
    return LongStream.concat(
            LongStream.of(keys(map, pageCount())),
            origins.stream()
                .mapToLong(one -> Standings.standing(one, id -> id, _ -> true, map).source()))
        .toArray();
  }

  public static long[] keys(long map, int pages) {
    return LongStream.concat(
            LongStream.of(Catalog.spareKey(map)),
            IntStream.range(0, pages).mapToLong(page -> Catalog.pageKey(map, page)))
        .toArray();
  }

  private int marks() {
    return parts.map() == null ? 0 : 1;
  }

  private int pageCount() {
    return marks() + Math.ceilDiv(parts.vertexCount(), IDS_PER_PAGE);
  }

  /** The least id of each page. */
  long[] firstIds() {
    long mark = Nodes.mark(split != null && split.hasZones(), streets != null);
    return IntStream.range(0, pageCount())
        .mapToLong(page -> page < marks() ? mark : parts.idAt((page - marks()) * IDS_PER_PAGE))
        .toArray();
  }

  /** Once every vertex has its name: hands out the origins and the pages, from several threads. */
  void publish(Consumer<Record> out, Pace pace) {
    origins.forEach(origin -> out.accept(standing(origin)));
    if (marks() > 0) {
      out.accept(new IdPage(Catalog.pageKey(map, 0), new long[0], new long[0]));
    }
    if (streets != null) {
      streets.publishWays(map, pageCount(), out);
    }
    IntStream.range(marks(), pageCount())
        .parallel()
        .forEach(page -> {
          out.accept(idPage(page, (page - marks()) * IDS_PER_PAGE));
          pace.advance(IDS_PER_PAGE);
        });
  }

  private IdPage idPage(int page, int from) {
    int count = Math.min(parts.vertexCount() - from, IDS_PER_PAGE);
    long[] ids = IntStream.range(from, from + count).mapToLong(parts::idAt).toArray();
    boolean gapless = ids[count - 1] - ids[0] == count - 1;
    return new IdPage(
        Catalog.pageKey(map, page),
        gapless ? new long[0] : ids,
        LongStream.of(ids).map(this::nameOfId).toArray());
  }

  @Override
  public boolean knows(long id) {
    return parts.vertexOf(id) >= 0;
  }

  @Override
  public @Nullable Segment segment(long from, long to) {
    int tail = parts.vertexOf(from);
    int head = parts.vertexOf(to);
    if (tail < 0 || head < 0) {
      return null;
    }
    if (split == null) {
      return Segment.single(nameOf(tail), nameOf(head));
    }
    SplitNode leaving = split.at(tail);
    long[] headLabels = split.labels(head);
    long[] tails = places(tail, leaving.labels().length);
    return Segment.between(
        tails,
        places(head, headLabels.length),
        (one, other) ->
            leaving.hasEdge((int) (one - nameOf(tail)), head, (int) (other - nameOf(head))),
        name ->
            Arrays.binarySearch(tails, name) >= 0
                ? leaving.labels()[(int) (name - nameOf(tail))]
                : headLabels[(int) (name - nameOf(head))]);
  }

  /** The names of a node's copies, or else its own, given how many it has in all. */
  private long[] places(int node, int count) {
    return LongStream.range(nameOf(node) + Math.min(1, count - 1), nameOf(node) + count).toArray();
  }
}
