package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Towns of one-way streets and zones, against searches that allow every zone, and none. */
class RandomZonesTest {
  private static final int SIDE = 5;
  private static final int COUNT = SIDE * SIDE;
  private static final long NEVER = Integer.MAX_VALUE;

  @TempDir Path folder;

  @Test
  void tripsOnTheNetworkKeepToOpenRoadsAndNothingIsCutOff() {
    for (int seed = 0; seed < 200; seed++) {
      var town = new Town(seed, COUNT);
      town.addGrid(0, SIDE, 0);
      town.load();
      long[][] times = town.shortest(town.open);
      IntStream.range(0, COUNT)
          .mapToObj(one -> network(one, times))
          .max(Comparator.comparingInt(BitSet::cardinality))
          .filter(part -> part.cardinality() > COUNT / 2)
          .ifPresent(part -> town.networks.add(part));
      town.checkAsSegmentsAreAdded(3, 1);
    }
  }

  @Test
  void nothingIsCutOffWhereNoOpenRoadLeadsBack() {
    for (int seed = 0; seed < 200; seed++) {
      var town = new Town(seed, COUNT);
      town.onlyDownhill = true;
      town.addGrid(0, SIDE, seed % 4 < 2 ? 0 : 0.1);
      if (seed % 2 == 0) {
        // A mainland, which makes the town a separate part.
        town.text.node(town.nextNode, 50, 50, "");
        town.addRoad(town.nextNode++, 40);
      }
      town.load();
      town.check();
    }
  }

  /**
   * The first four districts lie one behind another. The fifth is an island with the sixth behind
   * it, and the last is another island. Each has a grid with bollards, and a long open road that
   * ranks its network.
   */
  @Test
  void noTripComesBackToANetworkThroughItsZonesInNestedDistrictsAndOnIslands() {
    int side = 3;
    int size = side * side;
    int[] roads = {80, 60, 40, 20, 40, 20, 20};
    for (int seed = 0; seed < 40; seed++) {
      var town = new Town(seed, roads.length * size);
      for (int district = 0; district < roads.length; district++) {
        int first = district * size;
        town.addGrid(first, side, 0.1);
        int end = town.addRoad(first, roads[district]);
        town.addZonedSpur(end);
        town.addZonedSpur(first);
        if (district > 0 && district != 4 && district != 6) {
          town.addWay(
              first - 1 - town.random.nextInt(size), first + town.random.nextInt(size), true);
        }
      }
      town.load();
      long[][] times = town.shortest(town.open);
      for (int district = 0; district < roads.length; district++) {
        int first = district * size;
        town.networks.add(network(first, times));
      }
      town.checkAsSegmentsAreAdded(3, 8);
    }
  }

  private static BitSet network(int member, long[][] times) {
    var nodes = new BitSet();
    IntStream.range(0, times.length)
        .filter(other -> times[member][other] + times[other][member] < NEVER)
        .forEach(nodes::set);
    return nodes;
  }

  private final class Town {
    final int seed;
    final int count;
    final SplittableRandom random;
    final MapText text = new MapText();
    final long[][] any;
    final long[][] open;
    final BitSet mouths = new BitSet();
    final BitSet bollards = new BitSet();
    final Interpreter space = new Interpreter();

    /** The nodes of open networks as they were loaded. The main one is first. */
    final List<BitSet> networks = new ArrayList<>();

    /** Nodes from {@code count} on are on dead ends, which no search looks at. */
    int nextNode;

    /** Whether all open roads are one-way, towards the lower number. */
    boolean onlyDownhill;

    Town(int seed, int count) {
      this.seed = seed;
      this.count = count;
      nextNode = count;
      random = new SplittableRandom(seed);
      any = new long[count][count];
      open = new long[count][count];
      for (int node = 0; node < count; node++) {
        Arrays.fill(any[node], NEVER);
        Arrays.fill(open[node], NEVER);
      }
    }

    void addGrid(int first, int side, double bollardShare) {
      for (int i = 0; i < side * side; i++) {
        int node = first + i;
        bollards.set(node, i > 0 && bollardShare > 0 && random.nextDouble() < bollardShare);
        text.node(
            node, i % side, Math.floorDiv(node, side), bollards.get(node) ? "barrier=bollard" : "");
        if (i % side > 0) {
          addWay(node, node - 1, random.nextInt(4) == 0);
        }
        if (i >= side && (i % side == 0 || random.nextInt(3) > 0)) {
          addWay(node, node - side, random.nextInt(4) == 0);
        }
      }
    }

    int addRoad(int from, int length) {
      int end = from;
      for (int i = 0; i < length; i++) {
        end = addDeadEnd(end, "highway=road");
      }
      return end;
    }

    void addZonedSpur(int from) {
      var _ = addDeadEnd(from, "highway=road,access=destination");
      mouths.set(from);
    }

    int addDeadEnd(int from, String tags) {
      text.node(nextNode, -nextNode, 0, "")
          .way((long) count * count + nextNode, tags, from, nextNode);
      return nextNode++;
    }

    void addWay(int one, int other, boolean local) {
      int kind = onlyDownhill && !local ? 0 : random.nextInt(8);
      String oneWay = kind == 0 ? "yes" : kind == 1 ? "-1" : "no";
      text.way(
          (long) one * count + other,
          "highway=road,oneway=" + oneWay + (local ? ",access=destination" : ""),
          one,
          other);
      if (kind != 1) {
        addLoaded(one, other, local);
      }
      if (kind != 0) {
        addLoaded(other, one, local);
      }
    }

    void addLoaded(int from, int to, boolean local) {
      any[from][to] = 1;
      if (local) {
        mouths.set(from);
      } else {
        open[from][to] = 1;
      }
    }

    void load() {
      space.load(text.read(folder), List.of(), new CellTree.Sizes(4, 2, 1000));
      for (int pair = 0; pair < count * count; pair++) {
        if (any[pair / count][pair % count] < NEVER) {
          weigh(pair / count, pair % count, open[pair / count][pair % count] < NEVER);
        }
      }
    }

    RoadIndex index() {
      return new RoadIndex(space);
    }

    void checkAsSegmentsAreAdded(int rounds, int segments) {
      check();
      for (int round = 0; round < rounds; round++) {
        IntStream.range(0, segments).forEach(_ -> addSegment());
        check();
      }
    }

    void addSegment() {
      int from = random.nextInt(count);
      int to = random.nextInt(count);
      if (from != to && any[from][to] == NEVER) {
        weigh(from, to, true);
      }
    }

    void weigh(int from, int to, boolean isOpen) {
      int weight = 1 + random.nextInt(9000);
      any[from][to] = weight;
      open[from][to] = isOpen ? weight : NEVER;
      index().traffic(List.of(new TrafficRow(from, to, weight))).tuples().forEach(space::write);
    }

    void check() {
      space.runInStages();
      long[] ids = IntStream.range(0, count).asLongStream().toArray();
      long[][] times = index().table(ids, ids);
      long[][] least = shortest(any);
      long[][] byOpenRoads = shortest(open);
      for (int from = 0; from < count; from++) {
        for (int to = 0; to < count; to++) {
          long time = times[from][to] < 0 ? NEVER : times[from][to];
          var answer = assertThat(time).as("seed %d, from %d to %d", seed, from, to);
          answer.isBetween(least[from][to], byOpenRoads[from][to]);
          if (least[from][to] < NEVER) {
            answer.isLessThan(NEVER);
          }
          if (isOnMainNetwork(from) && !mouths.get(from) && isOnMainNetwork(to)) {
            answer.isEqualTo(byOpenRoads[from][to]);
          }
          if (time < byOpenRoads[from][to]) {
            long[] path = index().route(from, to, true).path();
            assertThat(networks)
                .as(() -> "seed %d, %s".formatted(seed, Arrays.toString(path)))
                .noneMatch(network -> crossesZone(path, network));
          }
        }
      }
    }

    boolean isOnMainNetwork(int node) {
      return !networks.isEmpty() && networks.getFirst().get(node);
    }

    /**
     * Whether it drives on the network, then in a zone, and comes back. A zone's road may pass a
     * junction of a small network without coming back to it.
     */
    boolean crossesZone(long[] path, BitSet network) {
      boolean driven = false;
      boolean zoned = false;
      for (int i = 1; i < path.length; i++) {
        int tail = (int) path[i - 1];
        int head = (int) path[i];
        boolean local = open[tail][head] == NEVER;
        driven |= !local && network.get(tail);
        zoned |= driven && local;
        boolean passes = local && i + 1 < path.length && open[head][(int) path[i + 1]] == NEVER;
        if (zoned && network.get(head) && !(passes && !isOnMainNetwork(head))) {
          return true;
        }
      }
      return false;
    }

    long[][] shortest(long[][] weights) {
      long[][] times = Arrays.stream(weights).map(long[]::clone).toArray(long[][]::new);
      for (int via = 0; via < count; via++) {
        times[via][via] = 0;
        for (int from = 0; from < count && !bollards.get(via); from++) {
          long[] row = times[from];
          for (int to = 0; to < count; to++) {
            row[to] = Math.min(row[to], row[via] + times[via][to]);
          }
        }
      }
      return times;
    }
  }
}
