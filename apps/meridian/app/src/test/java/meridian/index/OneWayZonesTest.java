package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import meridian.index.build.CellTree;
import meridian.index.position.Located;
import meridian.index.position.Snap;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Towns where no open road leads back, against the same towns with their zones closed, and open.
 */
class OneWayZonesTest {
  private static final int COUNT = 14;

  @TempDir Path folder;

  @Test
  void aTripThatOpenRoadsAllowKeepsToThem() {
    for (int seed = 0; seed < 150; seed++) {
      var town = new Town(seed, false);
      long[][] times = town.times("destination");
      long[][] byOpenRoads = town.times("no");
      for (int from = 0; from < byOpenRoads.length; from++) {
        for (int to = 0; to < byOpenRoads.length; to++) {
          if (byOpenRoads[from][to] != Route.UNREACHABLE && !town.isMouth(from)) {
            assertThat(times[from][to])
                .as("seed %d, from %d to %d", seed, from, to)
                .isEqualTo(byOpenRoads[from][to]);
          }
        }
      }
    }
  }

  @Test
  void noTripIsCutOffEvenBesideBollardsAndBannedTurns() {
    for (int seed = 0; seed < 300; seed++) {
      var town = new Town(seed, seed % 3 > 0);
      long[][] times = town.times("destination");
      long[][] least = town.times("yes");
      for (int from = 0; from < least.length; from++) {
        for (int to = 0; to < least.length; to++) {
          var time = assertThat(times[from][to]).as("seed %d, from %d to %d", seed, from, to);
          if (least[from][to] == Route.UNREACHABLE) {
            time.isEqualTo(Route.UNREACHABLE);
          } else {
            time.isGreaterThanOrEqualTo(least[from][to]);
          }
        }
      }
    }
  }

  private record Street(int from, int to, boolean local) {
    boolean touches(int node) {
      return from == node || to == node;
    }
  }

  private final class Town {
    final int seed;
    final boolean obstacles;

    /** The open ones come first, and join all nodes. */
    final List<Street> streets = new ArrayList<>();

    Town(int seed, boolean obstacles) {
      this.seed = seed;
      this.obstacles = obstacles;
      var random = new SplittableRandom(seed);
      for (int node = 1; node < COUNT; node++) {
        add(random.nextInt(Math.max(0, node - 4), node), node, false);
      }
      for (int more = 0; more < 8; more++) {
        add(random.nextInt(COUNT), random.nextInt(COUNT), more > 2);
      }
    }

    void add(int one, int other, boolean local) {
      if (one != other && streets.stream().noneMatch(it -> it.touches(one) && it.touches(other))) {
        streets.add(new Street(Math.min(one, other), Math.max(one, other), local));
      }
    }

    boolean isMouth(int node) {
      return streets.stream().anyMatch(street -> street.local() && street.touches(node));
    }

    /** Between the nodes, and then the middles of the streets that cars may use. */
    long[][] times(String zoneAccess) {
      var random = new SplittableRandom(seed).split();
      var text = new MapText();
      List<Snap> ends = new ArrayList<>();
      for (int node = 0; node < COUNT; node++) {
        String tags = obstacles && random.nextInt(12) == 0 ? "barrier=bollard" : "";
        text.node(node, random.nextDouble(1, 20), random.nextDouble(1, 20), tags);
        ends.add(Snap.node(node));
      }
      if (seed % 2 == 0) {
        // A mainland, which makes the town a separate part.
        LongStream.range(100, 140).forEach(node -> text.node(node, (double) node, 50, ""));
        text.way(100, "highway=road", LongStream.range(100, 140).toArray());
      }
      for (int way = 0; way < streets.size(); way++) {
        Street street = streets.get(way);
        String tag = street.local() ? "access=" + zoneAccess : "oneway=yes";
        text.way(way, "highway=road," + tag, street.from(), street.to());
        if (!tag.equals("access=no")) {
          ends.add(new Snap(new Located(0, 0, 0), 0, street.from(), street.to(), 0.5, true));
        }
        for (int next = 0; obstacles && next < streets.size(); next++) {
          if (streets.get(next).from() == street.to() && random.nextInt(6) == 0) {
            text.restriction(
                "restriction=no_straight_on",
                "from:w%d via:n%d to:w%d".formatted(way, street.to(), next));
          }
        }
      }
      var space = new Interpreter();
      space.load(text.read(folder), List.of(), CellTree.Sizes.USUAL);
      return new RoadIndex(space).table(ends, ends);
    }
  }
}
