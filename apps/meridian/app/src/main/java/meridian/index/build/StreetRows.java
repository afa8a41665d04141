package meridian.index.build;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.graph.Graph;
import meridian.graph.Links;
import meridian.graph.Street;
import meridian.graph.StreetMap;
import meridian.rules.Catalog;
import meridian.rules.Places;
import meridian.rules.Streets;
import meridian.rules.WayPage;

/** Makes a map's {@link Streets} and {@link WayPage}s. Any thread may use it. */
final class StreetRows {
  private final Graph nodes;
  private final Graph.Coordinates at;
  private final StreetMap streets;
  private final Links incoming;

  StreetRows(Graph nodes, StreetMap streets) {
    this.nodes = nodes;
    this.at = Objects.requireNonNull(nodes.coordinates());
    this.streets = streets;
    incoming = new Links(nodes.firstEdge(), nodes.heads()).reversed();
  }

  Streets of(Places cell) {
    return new Row(cell.ids()).finish(cell.cell());
  }

  /** The ways are spread over no more pages than the ids, so that one list of keys erases both. */
  void publishWays(long map, int mostPages, Consumer<Record> out) {
    List<StreetMap.Way> ways = streets.ways();
    int each = Math.ceilDiv(ways.size(), mostPages - 1);
    long[] firstIds = new long[Math.ceilDiv(ways.size(), each)];
    Arrays.setAll(firstIds, page -> ways.get(page * each).street().way());
    out.accept(
        new WayPage(Catalog.pageKey(map, 0), firstIds, new byte[0], new int[1], new long[0]));
    IntStream.range(0, firstIds.length)
        .parallel()
        .forEach(page ->
            out.accept(
                page(
                    Catalog.pageKey(map, page + 1),
                    ways.subList(page * each, Math.min(ways.size(), (page + 1) * each)))));
  }

  private static WayPage page(long key, List<StreetMap.Way> ways) {
    byte[] directions = new byte[ways.size()];
    int[] firstNode = new int[ways.size() + 1];
    var nodes = new LongArrayList();
    for (int i = 0; i < ways.size(); i++) {
      directions[i] = (byte) ways.get(i).directions();
      nodes.add(ways.get(i).nodes());
      firstNode[i + 1] = nodes.size();
    }
    long[] ids = ways.stream().mapToLong(way -> way.street().way()).toArray();
    return new WayPage(key, ids, directions, firstNode, nodes.toArray());
  }

  private final class Row {
    private final IntArrayList firstArm = IntArrayList.from(0);
    private final IntArrayList neighbours = new IntArrayList();
    private final IntArrayList arms = new IntArrayList();
    private final IntArrayList bearings = new IntArrayList();
    private final LongArrayList outsiders = new LongArrayList();
    private final LongIntHashMap indexOfNode = new LongIntHashMap();
    private final Map<Integer, Integer> indexOfWay = new LinkedHashMap<>();
    private final int natives;

    Row(long[] labels) {
      natives = labels.length;
      for (int i = 0; i < natives; i++) {
        indexOfNode.put(labels[i], i);
      }
      for (long label : labels) {
        if (!Copy.isCopy(label)) {
          addArms(nodes.vertexOf(label));
        }
        firstArm.add(arms.size());
      }
    }

    /** A segment's two directions make one arm, unless they belong to different ways. */
    private void addArms(int node) {
      int[] owners = streets.owners();
      for (int out = nodes.firstEdge()[node]; out < nodes.firstEdge()[node + 1]; out++) {
        int neighbour = nodes.heads()[out];
        boolean both = isOneRoad(out, nodes.edge(neighbour, node));
        addArm(node, neighbour, owners[out], Streets.OUT | (both ? Streets.IN : 0));
      }
      for (int i = incoming.first()[node]; i < incoming.first()[node + 1]; i++) {
        int neighbour = incoming.heads()[i];
        int in = nodes.edge(neighbour, node);
        if (!isOneRoad(in, nodes.edge(node, neighbour))) {
          addArm(node, neighbour, ~owners[in], Streets.IN);
        }
      }
    }

    private boolean isOneRoad(int edge, int opposite) {
      return opposite >= 0 && streets.owners()[opposite] == ~streets.owners()[edge];
    }

    private void addArm(int node, int neighbour, int owner, int flags) {
      if (owner == StreetMap.NO_WAY || ~owner == StreetMap.NO_WAY) {
        return;
      }
      long id = nodes.ids()[neighbour];
      if (indexOfNode.putIfAbsent(id, natives + outsiders.size())) {
        outsiders.add(id);
      }
      neighbours.add(indexOfNode.get(id));
      int way = number(indexOfWay, Math.max(owner, ~owner));
      arms.add(way << Streets.FLAG_BITS | flags | (owner >= 0 ? Streets.FORWARD : 0));
      bearings.add((int) Math.round(Earth.bearing(at, node, neighbour)) % 360);
    }

    Streets finish(long cell) {
      List<Street> ways =
          indexOfWay.keySet().stream().map(way -> streets.ways().get(way).street()).toList();
      Map<String, Integer> texts = new LinkedHashMap<>();
      int[] signs =
          ways.stream()
              .flatMap(way -> Stream.of(way.name(), way.ref(), way.destinations(), way.exit()))
              .mapToInt(text -> number(texts, text))
              .toArray();
      return new Streets(
          cell,
          firstArm.toArray(),
          neighbours.toArray(),
          outsiders.toArray(),
          arms.toArray(),
          bearings.toArray(),
          ways.stream().mapToLong(Street::way).toArray(),
          ways.stream().mapToInt(Street::traits).toArray(),
          signs,
          List.copyOf(texts.keySet()));
    }

    private static <T> int number(Map<T, Integer> numbers, T value) {
      return numbers.computeIfAbsent(value, _ -> numbers.size());
    }
  }
}
