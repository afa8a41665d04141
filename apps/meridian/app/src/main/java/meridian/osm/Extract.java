package meridian.osm;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.graph.BadInputException;
import meridian.graph.Graph;
import meridian.graph.Street;

/**
 * The parts of a file that matter to a car. One pass finds the roads and restrictions, and a second
 * their nodes. Merged extracts may have several versions of an element, of which the newest counts,
 * so the second pass also drops whatever has a newer version that no longer matters.
 */
final class Extract {
  record Way(long[] nodes, CarProfile profile, Street street) {}

  /** One version of an element, and a hash that tells it from another with the same number. */
  record Kept<T>(int version, int hash, T value) {}

  final Map<Long, Kept<Way>> ways = new TreeMap<>();
  final Map<Long, Kept<Restriction>> restrictions = new TreeMap<>();

  /** The nodes of the ways, ascending. The next four go by place in this array. */
  final long[] ids;

  final Graph.Coordinates positions;
  final BitSet placed = new BitSet();

  /** The nodes that are not open. */
  final Map<Integer, Verdict> barriers = new HashMap<>();

  final Map<Integer, TrafficLight> lights = new HashMap<>();

  private final Path file;
  private final Report report;

  Extract(Path file, Consumer<Elements> scan, Report report) {
    this.file = file;
    this.report = report;
    scan.accept(new FirstPass());
    var nodes = new LongArrayList();
    ways.values().forEach(way -> nodes.add(way.value().nodes()));
    long[] sorted = nodes.toArray();
    Arrays.parallelSort(sorted);
    ids =
        IntStream.range(0, sorted.length)
            .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
            .mapToLong(i -> sorted[i])
            .toArray();
    positions = new Graph.Coordinates(new int[ids.length], new int[ids.length]);
    scan.accept(new SecondPass());
  }

  /** A node's place, or -1 if the file has no position for it. */
  int placeOf(long node) {
    int place = Arrays.binarySearch(ids, node);
    return place >= 0 && placed.get(place) ? place : -1;
  }

  private static int hash(Elements.Head head, int parts) {
    return Objects.hash(head.tags(), head.deleted(), parts);
  }

  private BadInputException ambiguous(String kind, long id) {
    return new BadInputException(
        "%s has %s %d twice, with different contents and no newer version; merge extracts that have their versions, or that are of one date"
            .formatted(file.getFileName(), kind, id));
  }

  private final class FirstPass implements Elements {
    @Override
    public boolean wants(long node) {
      return false;
    }

    @Override
    public void node(Head head, double longitude, double latitude) {}

    @Override
    public void positionOnWay(Head way, long node, double longitude, double latitude) {}

    @Override
    public void way(Head head, long[] nodes) {
      CarProfile profile = head.deleted() ? null : CarProfile.of(head.tags()).orElse(null);
      if (profile != null && profile.isClosed()) {
        Verdict verdict = profile.forward().verdict();
        report.leftOut("ways " + verdict.why(), "way %d (%s)".formatted(head.id(), verdict.tag()));
      } else if (profile != null) {
        Street street = StreetTags.of(head.id(), head.tags(), profile);
        keep(ways, head, Arrays.hashCode(nodes), new Way(nodes, profile, street));
        noteConditions("way", head);
      }
    }

    @Override
    public void relation(Head head, List<Member> members) {
      if (!head.deleted() && head.tags().getOrDefault("type", "").startsWith("restriction")) {
        Restriction.of(head, members, report)
            .ifPresent(rule -> keep(restrictions, head, members.hashCode(), rule));
        noteConditions("relation", head);
      }
    }

    private static <T> void keep(Map<Long, Kept<T>> kept, Head head, int parts, T value) {
      kept.merge(
          head.id(),
          new Kept<>(head.version(), hash(head, parts), value),
          (old, next) -> next.version() > old.version() ? next : old);
    }
  }

  private void noteConditions(String kind, Elements.Head head) {
    Optional<String> key =
        head.tags().keySet().stream()
            .filter(name -> name.endsWith(":conditional"))
            .filter(name -> name.matches("(access|motorcar|motor_v|vehicle|oneway|max|restr).*"))
            .findAny();
    key.ifPresent(
        name -> report.leftOut("conditional tags", "%s %d (%s)".formatted(kind, head.id(), name)));
  }

  private final class SecondPass implements Elements {
    /** The version that gave each position. */
    private final int[] versions = new int[ids.length];

    /** The nodes that are elements of the file, which outranks a position on a way. */
    private final BitSet seen = new BitSet();

    @Override
    public boolean wants(long node) {
      return Arrays.binarySearch(ids, node) >= 0;
    }

    @Override
    public void node(Head head, double longitude, double latitude) {
      int place = Arrays.binarySearch(ids, head.id());
      if (place < 0 || (seen.get(place) && head.version() < versions[place])) {
        return;
      }
      Verdict verdict = Barriers.judge(head.tags());
      if (seen.get(place) && head.version() == versions[place]) {
        if (positions.longitudes()[place] != millionths(longitude)
            || positions.latitudes()[place] != millionths(latitude)) {
          throw ambiguous("node", head.id());
        }
        // Overpass repeats elements without their tags.
        verdict = verdict.and(barriers.getOrDefault(place, Verdict.OPEN));
      } else if (seen.get(place)) {
        lights.remove(place);
      }
      TrafficLight.of(head.tags()).ifPresent(light -> lights.put(place, light));
      seen.set(place);
      versions[place] = head.version();
      place(place, head.deleted() ? Double.NaN : longitude, latitude);
      if (verdict.access() == Access.OPEN) {
        barriers.remove(place);
      } else {
        barriers.put(place, verdict);
      }
      noteConditions("node", head);
    }

    @Override
    public void positionOnWay(Head way, long node, double longitude, double latitude) {
      Kept<Way> kept = isPosition(longitude, latitude) ? ways.get(way.id()) : null;
      int place =
          kept == null || kept.version() != way.version() ? -1 : Arrays.binarySearch(ids, node);
      if (place >= 0 && !seen.get(place)) {
        place(place, longitude, latitude);
      }
    }

    private void place(int place, double longitude, double latitude) {
      positions.longitudes()[place] = millionths(longitude);
      positions.latitudes()[place] = millionths(latitude);
      placed.set(place, isPosition(longitude, latitude));
    }

    /** An unknown position is absent from XML, and out of range in PBF. */
    private static boolean isPosition(double longitude, double latitude) {
      return Math.abs(longitude) <= 180 && Math.abs(latitude) <= 90;
    }

    private static int millionths(double degrees) {
      return (int) Math.round(degrees * 1e6);
    }

    @Override
    public void way(Head head, long[] nodes) {
      dropIfOutdated(ways, "way", head, Arrays.hashCode(nodes));
    }

    @Override
    public void relation(Head head, List<Member> members) {
      dropIfOutdated(restrictions, "relation", head, members.hashCode());
    }

    private <T> void dropIfOutdated(Map<Long, Kept<T>> all, String kind, Head head, int parts) {
      Kept<T> kept = all.get(head.id());
      if (kept != null && head.version() > kept.version()) {
        all.remove(head.id());
      } else if (kept != null
          && head.version() == kept.version()
          && !head.tags().isEmpty()
          && hash(head, parts) != kept.hash()) {
        throw ambiguous(kind, head.id());
      }
    }
  }
}
