package meridian.osm;

import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.graph.Copy;

/**
 * In each separate part of some states, the largest network of open roads, and where a car can go
 * from it without coming back to it through a zone.
 */
final class OpenNetworks {
  private final States states;
  private final BitSet local;
  private final int[] tails;

  /** The separate part that each state is in. A barrier may stand in two. */
  private final int[] regions;

  private final int largestRegion;

  private final BitSet regionsWithOne = new BitSet();

  /** The states from which open roads lead to a network, and those that it leads to. */
  private final BitSet toNetwork;

  private final BitSet fromNetwork;

  /** Also those that it leads to through zones. */
  private final BitSet served;

  /** These two hold each number with its region. */
  private final LongHashSet nodesFromNetwork = new LongHashSet();

  private final LongHashSet servedSegments = new LongHashSet();

  static OpenNetworks main(States states, BitSet local) {
    return new OpenNetworks(states, local, _ -> true, true);
  }

  /** Only those that local roads meet twice, since no other can be cut short through a zone. */
  static OpenNetworks among(BitSet some, States states, BitSet local) {
    return new OpenNetworks(states, local, some::get, false);
  }

  private OpenNetworks(States states, BitSet local, IntPredicate some, boolean isMain) {
    this.states = states;
    this.local = local;
    Links links = states.links();
    tails = links.tails();
    IntPredicate inside = move -> some.test(tails[move]) && some.test(states.heads.get(move));
    regions = links.keeping(inside).weakParts();
    int[] sizes = Links.sizes(regions);
    largestRegion =
        IntStream.range(0, sizes.length).reduce(0, (a, b) -> sizes[b] > sizes[a] ? b : a);
    Links open = links.keeping(move -> inside.test(move) && !isLocal(move));
    var core = new BitSet();
    int[] parts = open.strongParts();
    addLargest(core, parts, isMain ? _ -> true : metTwice(parts)::get);
    if (isMain) {
      // A part of nothing but one-way streets has no such states, so there direction is ignored.
      addLargest(core, open.weakParts(), _ -> true);
    }
    toNetwork = open.reversed().reach(core::get);
    fromNetwork = open.reach(core::get);
    fromNetwork.stream()
        .filter(state -> !states.has(state, Copy.UNFINISHED))
        .forEach(state -> nodesFromNetwork.add(inRegion(state, states.nodes.get(state))));
    IntPredicate inward = move -> inside.test(move) && !isDeadEnd(tails[move]);
    served = links.keeping(inward).reach(core::get);
    for (int move = 0; move < tails.length; move++) {
      if (served.get(tails[move])
          && inward.test(move)
          && !states.has(states.heads.get(move), Copy.BY_DETOUR)) {
        servedSegments.add(inRegion(tails[move], states.segments.get(move)));
      }
    }
  }

  private boolean isDeadEnd(int state) {
    return reachNodeOf(state) && !reach(state);
  }

  /** Gives each region that has no network yet the largest of its eligible parts. */
  private void addLargest(BitSet core, int[] parts, IntPredicate eligible) {
    int[] sizes = Links.sizes(parts);
    int[] largest = new int[parts.length];
    Arrays.fill(largest, -1);
    for (int part = 0; part < parts.length; part++) {
      int region = regions[part];
      int toBeat = largest[region] < 0 ? 1 : sizes[largest[region]];
      if (sizes[part] > toBeat && eligible.test(part) && !regionsWithOne.get(region)) {
        largest[region] = part;
      }
    }
    for (int state = 0; state < parts.length; state++) {
      if (parts[state] == largest[regions[state]]) {
        core.set(state);
        regionsWithOne.set(regions[state]);
      }
    }
  }

  /** The parts that local roads meet at two nodes or more. */
  private BitSet metTwice(int[] parts) {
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
    return twice;
  }

  private long inRegion(int state, int number) {
    return ((long) regions[state] << 32) | number;
  }

  boolean isEmpty() {
    return regionsWithOne.isEmpty();
  }

  boolean isLocal(int move) {
    return local.get(states.segments.get(move));
  }

  /** Whether the state's region has a network. */
  boolean isAround(int state) {
    return regionsWithOne.get(regions[state]);
  }

  boolean isApart(int state) {
    return regions[state] != largestRegion;
  }

  boolean leadsToOne(int state) {
    return toNetwork.get(state);
  }

  boolean joinsOne(int move) {
    return !isLocal(move) && leadsToOne(states.heads.get(move));
  }

  /** By open roads alone. */
  boolean reach(int state) {
    return fromNetwork.get(state);
  }

  boolean reachNodeOf(int state) {
    return nodesFromNetwork.contains(inRegion(state, states.nodes.get(state)));
  }

  /** By open roads, and then through zones that the car does not leave again. */
  boolean serve(int state) {
    return served.get(state);
  }

  boolean serveSegment(int move) {
    return servedSegments.contains(inRegion(tails[move], states.segments.get(move)));
  }
}
