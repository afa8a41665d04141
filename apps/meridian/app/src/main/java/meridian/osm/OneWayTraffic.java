package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.cursors.IntCursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.Copy;
import meridian.graph.Phase;
import meridian.osm.LocalTraffic.Layer;

/**
 * In a network of one-way streets, whether a node lies behind a zone depends on where the car
 * joined the network. So the car remembers the junctions that open roads lead to from there, and
 * comes to none of them through a zone. That cuts off no trip, since it could have kept to those
 * roads.
 *
 * <p>A junction is a state of {@link Turns} where roads merge. A set of them is a long, with bits
 * given out in each area by itself.
 */
final class OneWayTraffic {
  /** An earlier state, with the junctions that are shut to the car and its further flags. */
  private record Car(int earlier, long shut, int flags) {}

  private final Layer last;
  private final States before;
  private final int level;
  private final BitSet local;

  /** The junction that a state of {@link Turns} is, and those that open roads lead to from it. */
  private final IntLongHashMap own = new IntLongHashMap();

  private final IntLongHashMap byOpenRoads = new IntLongHashMap();
  private final IntLongHashMap atNode = new IntLongHashMap();
  private final IntLongHashMap beforeSegment = new IntLongHashMap();

  /** By earlier state. A car forgets the others, so that it shares its states with more cars. */
  private final IntLongHashMap byZones = new IntLongHashMap();

  /** The states that follow the earlier ones, which are those of cars that remember nothing. */
  private final List<Car> added = new ArrayList<>();

  private final Map<Car, Integer> numbers = new HashMap<>();

  private OneWayTraffic(Layer last, int level, BitSet local) {
    this.last = last;
    this.before = last.states();
    this.level = level;
    this.local = local;
  }

  static Layer of(Layer last, States turns, OpenNetworks networks, Network network) {
    if (networks.disputed().findAny().isEmpty()) {
      return last;
    }
    var traffic = new OneWayTraffic(last, networks.level(), network.local());
    int nodeCount = network.graph().vertexCount();
    traffic.findJunctions(turns, networks, nodeCount);
    traffic.findWaysByZones();
    traffic.addPartwayStarts(nodeCount);
    return traffic.build();
  }

  /** Those that find no bit left stay unguarded. Without a limit, states grow as a square. */
  private void findJunctions(States turns, OpenNetworks networks, int nodeCount) {
    int[] waysIn = new int[nodeCount];
    for (IntCursor head : turns.heads) {
      waysIn[turns.nodes.get(head.value)]++;
    }
    Links back = turns.links().keeping(move -> !local.get(turns.segments.get(move))).reversed();
    var counts = new IntIntHashMap();
    for (int state : networks.disputed().toArray()) {
      int node = turns.nodes.get(state);
      int area = networks.areaOfNode(node);
      if (waysIn[node] > 1 && counts.get(area) < Long.SIZE) {
        long junction = 1L << (counts.addTo(area, 1) - 1);
        own.put(state, junction);
        include(atNode, node, junction);
        turns
            .moves(state)
            .forEach(move -> include(beforeSegment, turns.segments.get(move), junction));
        spread(byOpenRoads, back, state, junction);
      }
    }
  }

  private void findWaysByZones() {
    Links back = before.links().reversed();
    for (int earlier = 0; earlier < before.count(); earlier++) {
      long junctions = atNode.get(before.nodes.get(earlier));
      if (junctions != 0 && phase(earlier) == Phase.ARRIVING) {
        spread(byZones, back, earlier, junctions);
      }
    }
  }

  private static void spread(IntLongHashMap sets, Links links, int from, long junctions) {
    for (IntCursor state : links.reachFrom(from)) {
      include(sets, state.value, junctions);
    }
  }

  private static void include(IntLongHashMap sets, int key, long junctions) {
    sets.put(key, sets.get(key) | junctions);
  }

  /** A car that starts partway along one branch of a fork could not have taken another. */
  private void addPartwayStarts(int nodeCount) {
    var haveOne = new BitSet();
    IntStream.range(nodeCount, before.count())
        .filter(earlier -> before.has(earlier, Copy.PARTWAY))
        .forEach(earlier -> haveOne.set(before.nodes.get(earlier)));
    for (int node = 0; node < nodeCount; node++) {
      if (byOpenRoads.containsKey(node)
          && !haveOne.get(node)
          && branches(node).distinct().count() > 1) {
        var _ = state(new Car(node, 0, Copy.PARTWAY));
      }
    }
  }

  /** The junctions that open roads lead to, for each open move. */
  private LongStream branches(int earlier) {
    return before.moves(earlier).filter(this::isOpen).mapToLong(this::branch);
  }

  private long branch(int move) {
    return byOpenRoads.get(last.origins().get(before.heads.get(move)));
  }

  private boolean isOpen(int move) {
    return !local.get(before.segments.get(move));
  }

  private Phase phase(int earlier) {
    return Phase.at(level, before.phases.get(earlier));
  }

  private Layer build() {
    var next = new Layer(new States(0), new IntArrayList(), new BitSet());
    for (int earlier = 0; earlier < before.count(); earlier++) {
      finish(new Car(earlier, 0, 0), before.flags.get(earlier), next);
    }
    for (int i = 0; i < added.size(); i++) {
      Car car = added.get(i);
      finish(car, (before.flags.get(car.earlier()) & ~Copy.ENTRY) | car.flags(), next);
    }
    return next;
  }

  private void finish(Car car, int flags, Layer next) {
    int earlier = car.earlier();
    int origin = last.origins().get(earlier);
    int node = before.nodes.get(earlier);
    long intruded = phase(earlier) == Phase.ARRIVING ? car.shut() & atNode.get(node) : 0;
    States states = next.states();
    int state = states.add(node);
    states.mark(state, flags | (intruded == 0 ? 0 : Copy.UNFINISHED));
    states.phases.set(state, before.phases.get(earlier));
    next.origins().add(origin);
    next.strays().set(state, last.strays().get(earlier));
    // A car may pass a node that open roads reach only with other turns banned.
    if ((intruded & own.get(origin)) == 0) {
      for (int move : before.moves(earlier).toArray()) {
        int segment = before.segments.get(move);
        int head = before.heads.get(move);
        long shut = (car.shut() | shutBy(earlier, flags, move)) & byZones.get(head);
        boolean detour = (intruded & beforeSegment.get(segment)) != 0;
        states.move(segment, state(new Car(head, shut, detour ? Copy.BY_DETOUR : 0)));
      }
    }
    states.finishState();
  }

  private long shutBy(int earlier, int flags, int move) {
    boolean onNetwork = byOpenRoads.containsKey(last.origins().get(earlier));
    if (!onNetwork || !isOpen(move) || phase(earlier) != Phase.THROUGH) {
      return 0;
    }
    return (flags & Copy.PARTWAY) != 0
        ? branch(move)
        : branches(earlier).reduce(0, (one, other) -> one | other);
  }

  private int state(Car car) {
    if (car.shut() == 0 && car.flags() == 0) {
      return car.earlier();
    }
    return numbers.computeIfAbsent(
        car,
        _ -> {
          added.add(car);
          return before.count() + added.size() - 1;
        });
  }
}
