package meridian.osm;

import com.carrotsearch.hppc.LongHashSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Pace;
import meridian.graph.SortedIds;

/**
 * The parts of a file that matter to a profile. One pass finds the roads and restrictions, and a
 * second their nodes. Merged extracts may have several versions of an element, of which the newest
 * counts, so the second pass also drops whatever has a newer version that no longer matters.
 */
final class Extract {
  /** Judging a way's tags is most of the first pass, so this many are judged on all cores. */
  private static final int WAYS_AT_ONCE = 2048;

  private static final int ELEMENTS_PER_REPORT = 1 << 16;

  final Versions<Road>.Newest roads;
  final Versions<Restriction>.Newest restrictions;
  final RoadNodes nodes;

  private final Path file;
  private final Profile profile;
  private final Report report;
  private final LongHashSet targets = new LongHashSet();
  private final LongHashSet closedTargets = new LongHashSet();
  private long nodesNamed;

  Extract(
      Path file,
      Profile profile,
      Consumer<Elements> scan,
      Columns columns,
      Report report,
      Pace pace) {
    this.file = file;
    this.profile = profile;
    this.report = report;
    var first = new FirstPass(columns, pace);
    scan.accept(first);
    first.judgeWaiting();
    roads = first.allRoads.sort();
    restrictions = first.allRestrictions.sort();
    restrictions.forEach((rule, _) -> {
      if (rule.isOnly()) targets.addAll(rule.to());
    });
    pace.mention("sorting the roads' nodes");
    Column named = columns.empty();
    roads.forEach((road, _) -> {
      for (long node : road.nodes()) {
        named.putLong(nodesNamed++, RoadNodes.vertexId(node));
      }
    });
    nodes = new RoadNodes(SortedIds.of(named, nodesNamed, columns), profile, columns);
    scan.accept(new SecondPass(pace));
  }

  private BadInputException ambiguous(String kind, long id) {
    return new BadInputException(
        "%s has %s %d twice, with different contents and no newer version; merge extracts that have their versions, or that are of one date"
            .formatted(file.getFileName(), kind, id));
  }

  /**
   * For a way that an {@code only_*} leads to: whether the file has it, and the shipped car may not
   * use it. Whoever does not drive is judged by itself, since its side path leaves at such places.
   */
  boolean isClosedTarget(long way) {
    return closedTargets.contains(way);
  }

  private void noteIgnoredTags(String kind, Elements.Head head) {
    note(
        "conditional tags", kind, head, (key, value) -> ProfileTags.isIgnored(profile, key, value));
    note(
        "limits that cannot be read",
        kind,
        head,
        (key, value) -> SizeLimits.isUnreadable(profile, key, value));
  }

  private void note(
      String what, String kind, Elements.Head head, BiPredicate<String, String> test) {
    for (Map.Entry<String, String> tag : head.tags().entrySet()) {
      if (test.test(tag.getKey(), tag.getValue())) {
        report.leftOut(what, "%s %d (%s)".formatted(kind, head.id(), tag.getKey()));
        return;
      }
    }
  }

  private record Way(Elements.Head head, long[] nodes) {
    /** Empty if it is no kind of road or ferry. */
    Optional<Road> judge(WayUses uses, Profile profile) {
      return uses.of(head.tags())
          .map(use ->
              new Road(
                  nodes,
                  use,
                  StreetTags.of(head.id(), head.tags(), use, profile),
                  StreetTags.namesSide(head.tags()),
                  StreetTags.isPath(head.tags())));
    }
  }

  private final class FirstPass implements Elements {
    final Versions<Road> allRoads;
    final Versions<Restriction> allRestrictions;
    private final WayUses uses = new WayUses(profile);
    private final List<Way> waiting = new ArrayList<>();
    private final Pace pace;
    private long wayCount;

    FirstPass(Columns columns, Pace pace) {
      this.pace = pace;
      allRoads = new Versions<>(Road.class, columns);
      allRestrictions = new Versions<>(Restriction.class, columns);
    }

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
      if (!head.deleted()) {
        waiting.add(new Way(head, nodes));
      }
      if (waiting.size() == WAYS_AT_ONCE) {
        judgeWaiting();
      }
      if (++wayCount % ELEMENTS_PER_REPORT == 0) {
        pace.mention("read %,d ways".formatted(wayCount));
      }
    }

    void judgeWaiting() {
      List<Optional<Road>> judged =
          waiting.parallelStream().map(way -> way.judge(uses, profile)).toList();
      for (int i = 0; i < judged.size(); i++) {
        Head head = waiting.get(i).head();
        judged.get(i).ifPresent(road -> keep(head, road));
      }
      waiting.clear();
    }

    private void keep(Head head, Road road) {
      if (road.use().isClosed()) {
        Verdict verdict = road.use().forward().verdict();
        report.leftOut("ways " + verdict.why(), "way " + head.id() + " (" + verdict.tag() + ")");
      } else {
        allRoads.add(head, Arrays.hashCode(road.nodes()), road);
        noteIgnoredTags("way", head);
      }
    }

    @Override
    public void relation(Head head, List<Member> members) {
      if (!head.deleted() && head.tags().getOrDefault("type", "").startsWith("restriction")) {
        Restriction.of(head, members, profile, report)
            .ifPresent(rule -> allRestrictions.add(head, members.hashCode(), rule));
        noteIgnoredTags("relation", head);
      }
    }
  }

  private final class SecondPass implements Elements {
    private final Pace pace;
    private final WayUses forTargets =
        new WayUses(profile.drives() ? ProfileFile.car().profile() : profile);
    private long nodeCount;

    SecondPass(Pace pace) {
      this.pace = pace;
    }

    @Override
    public boolean wants(long node) {
      return nodes.find(node) >= 0;
    }

    @Override
    public void node(Head head, double longitude, double latitude) {
      int place = nodes.find(head.id());
      if (place < 0 || nodes.hasNewerThan(place, head.version())) {
        return;
      }
      if (!nodes.accept(place, head, longitude, latitude)) {
        throw ambiguous("node", head.id());
      }
      noteIgnoredTags("node", head);
      if (++nodeCount % ELEMENTS_PER_REPORT == 0) {
        pace.mention("read %,d of the roads' %,d nodes".formatted(nodeCount, nodes.ids.count()));
      }
    }

    @Override
    public void positionOnWay(Head way, long node, double longitude, double latitude) {
      if (RoadNodes.isPosition(longitude, latitude) && roads.keeps(way)) {
        nodes.acceptFromWay(node, longitude, latitude);
      }
    }

    @Override
    public void way(Head head, long[] nodes) {
      if (targets.contains(head.id())
          && forTargets.of(head.tags()).map(WayUse::isClosed).orElse(true)) {
        closedTargets.add(head.id());
      }
      if (!roads.reconcile(head, Arrays.hashCode(nodes))) {
        throw ambiguous("way", head.id());
      }
    }

    @Override
    public void relation(Head head, List<Member> members) {
      if (!restrictions.reconcile(head, members.hashCode())) {
        throw ambiguous("relation", head.id());
      }
    }
  }
}
