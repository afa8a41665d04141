package meridian.osm;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.procedures.IntProcedure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.graph.Phase;

/**
 * One level of networks of open roads, and where a car can go from each without coming back to it
 * through a zone. Each is the largest in its area. At level 0 that is the whole map, and at level 1
 * a separate part of it. The areas of a later level are the pieces into which the last ones fall
 * without their networks. All states here are those of {@link Turns}.
 */
final class OpenNetworks {
  /** With fewer states, open roads that a zone meets only once are a driveway or a car park. */
  private static final int LEAST_MET_ONCE = 100;

  private final int level;
  private final States states;
  private final Network network;
  private final int[] tails;

  /** The states that this level divides into areas. */
  private final BitSet divided;

  /** By node, so that an added segment can tell from its two nodes whether it stays in one. */
  private final int[] areas;

  private final BitSet areasWithOne = new BitSet();
  private final BitSet core = new BitSet();

  /** The states from which open roads lead to a network, and those that it leads to. */
  private final BitSet toNetwork;

  private final BitSet fromNetwork;

  /** Also those that it leads to through zones. */
  private final BitSet served;

  /** The states of one-way networks that some cars need a zone to reach, and others may not. */
  private final BitSet disputed;

  private final BitSet nodesFromNetwork = new BitSet();
  private final BitSet servedSegments = new BitSet();

  /** The levels that have a network, in order. A map without zones has none. */
  static List<OpenNetworks> levels(States turns, Network network) {
    if (network.local().isEmpty()) {
      return List.of();
    }
    var all = new BitSet();
    all.set(0, turns.count());
    var main = new OpenNetworks(0, turns, network, all);
    if (main.core.isEmpty()) {
      return List.of();
    }
    BitSet apart = main.apart();
    var islands = new OpenNetworks(1, turns, network, apart);
    BitSet behind = main.behind();
    behind.andNot(apart);
    behind.or(islands.behind());
    List<OpenNetworks> levels = new ArrayList<>(List.of(main, islands));
    while (levels.size() < Phase.LEVELS && !behind.isEmpty()) {
      levels.add(new OpenNetworks(levels.size(), turns, network, behind));
      behind = levels.getLast().behind();
    }
    return levels.stream().filter(networks -> !networks.core.isEmpty()).toList();
  }

  private OpenNetworks(int level, States states, Network network, BitSet divided) {
    this.level = level;
    this.states = states;
    this.network = network;
    this.divided = divided;
    Links links = states.links();
    tails = links.tails();
    areas = level == 0 ? new int[network.graph().vertexCount()] : pieces();
    Links open = links.keeping(move -> isInside(move) && !isLocal(move));
    int[] parts = open.strongParts();
    var oneWay = new BitSet();
    if (level < 2) {
      BitSet zoned = areasWithZones();
      addLargest(parts, part -> zoned.get(area(part)));
      // A part of nothing but one-way streets has no such states, so there direction is ignored.
      oneWay.or(core);
      addLargest(open.weakParts(), part -> zoned.get(area(part)));
      oneWay.xor(core);
    } else {
      addLargest(parts, worthGuarding(parts));
    }
    toNetwork = open.reversed().reach(core::get);
    fromNetwork = open.reach(core::get);
    BitSet needy = nodesThatNeedZones(oneWay, links.keeping(this::isInside), open);
    disputed = where(state -> needy.get(states.nodes.get(state)));
    disputed.and(fromNetwork);
    fromNetwork.andNot(disputed);
    fromNetwork.stream().forEach(state -> nodesFromNetwork.set(states.nodes.get(state)));
    IntPredicate inward = move -> isInside(move) && !isDeadEnd(tails[move]);
    served = links.keeping(inward).reach(core::get);
    moves()
        .filter(move -> served.get(tails[move]) && inward.test(move))
        .forEach(move -> servedSegments.set(states.segments.get(move)));
  }

  /**
   * In a network of one-way streets, the nodes that only a zone leads to from one of its own. They
   * count as lying behind the zone, and {@link OneWayTraffic} shuts out the cars that need none.
   */
  private BitSet nodesThatNeedZones(BitSet oneWay, Links any, Links open) {
    var nodes = new BitSet();
    moves()
        .filter(move -> oneWay.get(tails[move]) && isLocal(move))
        .map(move -> tails[move])
        .distinct()
        .forEach(mouth -> {
          IntHashSet needy = any.reachFrom(mouth);
          needy.removeAll(open.reachFrom(mouth));
          needy.forEach((IntProcedure) state -> nodes.set(states.nodes.get(state)));
        });
    return nodes;
  }

  private IntStream moves() {
    return IntStream.range(0, tails.length);
  }

  private boolean isInside(int move) {
    return divided.get(tails[move]) && divided.get(states.heads.get(move));
  }

  private boolean isLocal(int move) {
    return network.local().get(states.segments.get(move));
  }

  /** For each node, one node of its piece of the divided states. */
  private int[] pieces() {
    var segments = new BitSet();
    moves().filter(this::isInside).forEach(move -> segments.set(states.segments.get(move)));
    return new Links(network.graph().firstEdge(), network.graph().heads())
        .keeping(segments::get)
        .weakParts();
  }

  /** The states that no road joins to the network. */
  private BitSet apart() {
    int[] pieces = pieces();
    int joined = pieces[states.nodes.get(core.nextSetBit(0))];
    return where(state -> pieces[states.nodes.get(state)] != joined);
  }

  private BitSet behind() {
    return where(state -> isAround(state) && !core.get(state));
  }

  private BitSet where(IntPredicate test) {
    var some = new BitSet();
    divided.stream().filter(test).forEach(some::set);
    return some;
  }

  private BitSet areasWithZones() {
    var zoned = new BitSet();
    moves()
        .filter(move -> isInside(move) && isLocal(move))
        .forEach(move -> zoned.set(area(tails[move])));
    return zoned;
  }

  private boolean isDeadEnd(int state) {
    return reachNodeOf(state) && !reach(state);
  }

  /** Gives each area that has no network yet the largest of its eligible parts. */
  private void addLargest(int[] parts, IntPredicate eligible) {
    int[] sizes = Links.sizes(parts);
    int[] largest = new int[areas.length];
    Arrays.fill(largest, -1);
    for (int part = 0; part < parts.length; part++) {
      int area = area(part);
      int toBeat = largest[area] < 0 ? 1 : sizes[largest[area]];
      if (sizes[part] > toBeat && eligible.test(part) && !areasWithOne.get(area)) {
        largest[area] = part;
      }
    }
    for (int state = 0; state < parts.length; state++) {
      if (parts[state] == largest[area(state)]) {
        core.set(state);
        areasWithOne.set(area(state));
      }
    }
  }

  /**
   * Each network multiplies the states of its area. Loaded roads can cut one short through a zone
   * only if local roads meet it twice, but with an added segment once is enough.
   */
  private IntPredicate worthGuarding(int[] parts) {
    int[] sizes = Links.sizes(parts);
    int[] mouths = new int[parts.length];
    Arrays.fill(mouths, -1);
    var twice = new BitSet();
    for (int move = 0; move < tails.length; move++) {
      if (isLocal(move)) {
        for (int end : new int[] {tails[move], states.heads.get(move)}) {
          int node = states.nodes.get(end);
          if (mouths[parts[end]] >= 0 && mouths[parts[end]] != node) {
            twice.set(parts[end]);
          }
          mouths[parts[end]] = node;
        }
      }
    }
    return part -> twice.get(part) || (mouths[part] >= 0 && sizes[part] >= LEAST_MET_ONCE);
  }

  private int area(int state) {
    return areas[states.nodes.get(state)];
  }

  int level() {
    return level;
  }

  /** The node's area, or -1 if that has no network. */
  int areaOfNode(int node) {
    return areasWithOne.get(areas[node]) ? areas[node] : -1;
  }

  /** Whether the state is in an area with a network. */
  boolean isAround(int state) {
    return divided.get(state) && areasWithOne.get(area(state));
  }

  IntStream disputed() {
    return disputed.stream();
  }

  boolean leadsToOne(int state) {
    return toNetwork.get(state);
  }

  /** By open roads alone. */
  boolean reach(int state) {
    return fromNetwork.get(state);
  }

  boolean reachNodeOf(int state) {
    return nodesFromNetwork.get(states.nodes.get(state));
  }

  /** By open roads, and then through zones that the car does not leave again. */
  boolean serve(int state) {
    return served.get(state);
  }

  boolean serveSegment(int segment) {
    return servedSegments.get(segment);
  }
}
