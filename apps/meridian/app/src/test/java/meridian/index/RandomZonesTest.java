package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.graph.TrafficRow;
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
      var town = new Town(seed);
      town.check();
      for (int i = 0; i < 3; i++) {
        town.addSegment();
        town.check();
      }
    }
  }

  private final class Town {
    final int seed;
    final SplittableRandom random;
    final MapText text = new MapText();
    final long[][] any = new long[COUNT][COUNT];
    final long[][] open = new long[COUNT][COUNT];
    final BitSet mouths = new BitSet();
    final Interpreter space = new Interpreter();
    final RoadIndex index;

    /** The open network as it was loaded. */
    final int[] network;

    Town(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      for (int node = 0; node < COUNT; node++) {
        Arrays.fill(any[node], NEVER);
        Arrays.fill(open[node], NEVER);
        text.node(node, node % SIDE, Math.floorDiv(node, SIDE), "");
      }
      for (int node = 1; node < COUNT; node++) {
        if (node % SIDE > 0) {
          addWay(node, node - 1);
        }
        if (node >= SIDE && (node % SIDE == 0 || random.nextInt(3) > 0)) {
          addWay(node, node - SIDE);
        }
      }
      space.load(text.read(folder), List.of(), new CellTree.Sizes(4, 2, 1000));
      index = new RoadIndex(space);
      for (int pair = 0; pair < COUNT * COUNT; pair++) {
        if (any[pair / COUNT][pair % COUNT] < NEVER) {
          weigh(pair / COUNT, pair % COUNT, open[pair / COUNT][pair % COUNT] < NEVER);
        }
      }
      long[][] times = shortest(open);
      network =
          IntStream.range(0, COUNT)
              .mapToObj(one ->
                  IntStream.range(0, COUNT)
                      .filter(other -> times[one][other] + times[other][one] < NEVER)
                      .toArray())
              .max(Comparator.comparingInt(part -> part.length))
              .filter(part -> part.length > COUNT / 2)
              .orElse(new int[0]);
    }

    void addWay(int one, int other) {
      boolean local = random.nextInt(4) == 0;
      int kind = random.nextInt(8);
      String oneWay = kind == 0 ? "yes" : kind == 1 ? "-1" : "no";
      text.way(
          (long) one * COUNT + other,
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

    void addSegment() {
      int from = random.nextInt(COUNT);
      int to = random.nextInt(COUNT);
      if (from != to && any[from][to] == NEVER) {
        weigh(from, to, true);
      }
    }

    void weigh(int from, int to, boolean isOpen) {
      int weight = 1 + random.nextInt(9000);
      any[from][to] = weight;
      open[from][to] = isOpen ? weight : NEVER;
      index.traffic(List.of(new TrafficRow(from, to, weight))).tuples().forEach(space::write);
    }

    void check() {
      space.runInStages();
      long[] ids = IntStream.range(0, COUNT).asLongStream().toArray();
      long[][] times = index.table(ids, ids);
      long[][] least = shortest(any);
      long[][] byOpenRoads = shortest(open);
      for (int from = 0; from < COUNT; from++) {
        for (int to = 0; to < COUNT; to++) {
          long time = times[from][to] < 0 ? NEVER : times[from][to];
          var answer = assertThat(time).as("seed %d, from %d to %d", seed, from, to);
          answer.isBetween(least[from][to], byOpenRoads[from][to]);
          if (least[from][to] < NEVER) {
            answer.isLessThan(NEVER);
          }
          if (isOnNetwork(from) && !mouths.get(from) && isOnNetwork(to)) {
            answer.isEqualTo(byOpenRoads[from][to]);
          }
        }
      }
    }

    boolean isOnNetwork(int node) {
      return Arrays.binarySearch(network, node) >= 0;
    }
  }

  private static long[][] shortest(long[][] weights) {
    long[][] times = Arrays.stream(weights).map(long[]::clone).toArray(long[][]::new);
    for (int via = 0; via < COUNT; via++) {
      times[via][via] = 0;
      for (long[] row : times) {
        for (int to = 0; to < COUNT; to++) {
          row[to] = Math.min(row[to], row[via] + times[via][to]);
        }
      }
    }
    return times;
  }
}
