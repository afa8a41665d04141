package meridian.index.build;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Column;
import meridian.graph.Copy;
import meridian.graph.Links;
import meridian.graph.RecordList;
import meridian.graph.SpatialGraph;
import meridian.graph.SpatialOrder;
import meridian.graph.StoredStreets;
import meridian.graph.Street;
import meridian.graph.StreetMap;
import meridian.rules.Catalog;
import meridian.rules.Places;
import meridian.rules.Streets;
import meridian.rules.WayPage;

/** Makes a map's {@link Streets} and {@link WayPage}s. Any thread may use it. */
final class StreetRows {
  private final SpatialGraph nodes;
  private final SpatialOrder order;
  private final StoredStreets streets;

  StreetRows(SpatialGraph nodes, StoredStreets streets) {
    this.nodes = nodes;
    this.order = nodes.order();
    this.streets = streets;
  }

  Streets of(Places cell, IntUnaryOperator nodeOfPlace) {
    return new Row(cell.ids(), nodeOfPlace).finish(cell.cell());
  }

  /** The ways are spread over no more pages than the ids, so that one list of keys erases both. */
  void publishWays(long map, int mostPages, Consumer<Record> out) {
    RecordList<StoredStreets.Way> ways = streets.ways();
    int each = Math.ceilDiv(ways.size(), mostPages - 1);
    long[] firstIds = new long[Math.ceilDiv(ways.size(), each)];
    Arrays.setAll(firstIds, page -> ways.get(page * each).id());
    out.accept(
        new WayPage(Catalog.pageKey(map, 0), firstIds, new byte[0], new int[1], new long[0]));
    IntStream.range(0, firstIds.length)
        .parallel()
        .forEach(page -> {
          var some = IntStream.range(page * each, Math.min(ways.size(), (page + 1) * each));
          out.accept(page(Catalog.pageKey(map, page + 1), some.mapToObj(ways::get).toList()));
        });
  }

  private static WayPage page(long key, List<StoredStreets.Way> ways) {
    byte[] directions = new byte[ways.size()];
    int[] firstNode = new int[ways.size() + 1];
    var nodes = new LongArrayList();
    for (int i = 0; i < ways.size(); i++) {
      directions[i] = ways.get(i).directions();
      nodes.add(ways.get(i).nodes());
      firstNode[i + 1] = nodes.size();
    }
    long[] ids = ways.stream().mapToLong(StoredStreets.Way::id).toArray();
    return new WayPage(key, ids, directions, firstNode, nodes.toArray());
  }

  /** A way has a second entry in a row for its arms at turning circles. */
  private record Entry(int way, boolean atCircle) {}

  private final class Row {
    private final IntArrayList firstArm = IntArrayList.from(0);
    private final IntArrayList neighbours = new IntArrayList();
    private final IntArrayList arms = new IntArrayList();
    private final IntArrayList bearings = new IntArrayList();
    private final LongArrayList outsiders = new LongArrayList();
    private final LongIntHashMap indexOfNode = new LongIntHashMap();
    private final Map<Entry, Integer> indexOfWay = new LinkedHashMap<>();
    private final int natives;

    Row(long[] labels, IntUnaryOperator nodeOfPlace) {
      natives = labels.length;
      for (int i = 0; i < natives; i++) {
        indexOfNode.put(labels[i], i);
      }
      for (int i = 0; i < natives; i++) {
        if (!Copy.isCopy(labels[i])) {
          addArms(nodeOfPlace.applyAsInt(i));
        }
        firstArm.add(arms.size());
      }
    }

    /** A segment's two directions make one arm, unless they belong to different ways. */
    private void addArms(int node) {
      Column owners = streets.owners();
      for (long out = nodes.first(node); out < nodes.first(node + 1); out++) {
        int neighbour = nodes.head(out);
        boolean both = isOneRoad(out, nodes.edge(neighbour, node));
        addArm(node, neighbour, owners.intAt(out), Streets.OUT | (both ? Streets.IN : 0));
      }
      List<Integer> onlyIn = new ArrayList<>();
      Links incoming = streets.incoming();
      for (long link = incoming.first(node); link < incoming.first(node + 1); link++) {
        int neighbour = incoming.head(link);
        if (!isOneRoad(nodes.edge(neighbour, node), nodes.edge(node, neighbour))) {
          onlyIn.add(neighbour);
        }
      }
      // The arms' order must not depend on how the vertices are numbered.
      onlyIn.sort(Comparator.comparingInt(order::rank).reversed());
      for (int neighbour : onlyIn) {
        addArm(node, neighbour, ~owners.intAt(nodes.edge(neighbour, node)), Streets.IN);
      }
    }

    private boolean isOneRoad(long edge, long opposite) {
      return opposite >= 0 && streets.owners().intAt(opposite) == ~streets.owners().intAt(edge);
    }

    private void addArm(int node, int neighbour, int owner, int flags) {
      if (owner == StreetMap.NO_WAY || ~owner == StreetMap.NO_WAY) {
        return;
      }
      long id = order.id(neighbour);
      if (indexOfNode.putIfAbsent(id, natives + outsiders.size())) {
        outsiders.add(id);
      }
      neighbours.add(indexOfNode.get(id));
      int way =
          number(
              indexOfWay, new Entry(Math.max(owner, ~owner), streets.turningCircles().get(node)));
      arms.add(way << Streets.FLAG_BITS | flags | (owner >= 0 ? Streets.FORWARD : 0));
      bearings.add((int) Math.round(order.plane().bearing(node, neighbour)) % 360);
    }

    Streets finish(long cell) {
      List<Street> ways =
          indexOfWay.keySet().stream()
              .map(way ->
                  streets.streets().get(way.way).with(way.atCircle ? Street.AT_TURNING_CIRCLE : 0))
              .toList();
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
