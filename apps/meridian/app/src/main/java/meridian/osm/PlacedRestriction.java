package meridian.osm;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.graph.Columns;
import meridian.graph.RecordList;

/**
 * A turn restriction with the vertices of its members, so that nothing more is looked up by id.
 *
 * @param id its relation's
 * @param via the vertex of each via node, or -1
 * @param lines the vertices of each way, as {@link NumberedRoads#vertices} gives them
 */
record PlacedRestriction(
    long id, Restriction rule, List<Integer> via, Map<Long, List<Integer>> lines) {

  /** Uses up an extract's restrictions. Nodes and ways get a pass each, to need fewer pages. */
  static RecordList<PlacedRestriction> byDistrict(
      Extract extract, NumberedRoads roads, Columns columns, Report report) {
    var withNodes = new RecordList<>(PlacedRestriction.class, columns);
    extract.restrictions.forEach((rule, id) -> {
      List<Integer> via = Arrays.stream(rule.viaNodes()).mapToObj(roads::vertexOf).toList();
      withNodes.add(new PlacedRestriction(id, rule, via, Map.of()));
    });
    extract.restrictions.discard();
    var placed = new RecordList<>(PlacedRestriction.class, columns);
    for (int index = 0; index < withNodes.size(); index++) {
      PlacedRestriction next = withNodes.get(index).withLines(roads);
      if (next.leadsOnlyToClosedWays(extract)) {
        report.leftOut(
            "turn restrictions that lead only to ways closed to cars", "relation " + next.id);
      } else {
        placed.add(next);
      }
    }
    withNodes.discard();
    return roads.byDistrict(placed, PlacedRestriction::someVertex, columns);
  }

  private PlacedRestriction withLines(NumberedRoads roads) {
    Map<Long, List<Integer>> found = new HashMap<>();
    Stream.of(rule.from(), rule.viaWays(), rule.to())
        .flatMapToLong(Arrays::stream)
        .forEach(way -> found.put(way, roads.vertices(way)));
    return new PlacedRestriction(id, rule, via, found);
  }

  /**
   * Such a rule is for others, or is older than the roadworks, since no car could obey it. One that
   * only a larger vehicle cannot obey is sound, and still bans the other turns.
   */
  private boolean leadsOnlyToClosedWays(Extract extract) {
    return rule.isOnly()
        && rule.to().length > 0
        && Arrays.stream(rule.to())
            .allMatch(
                way -> extract.isClosedTarget(way) && lines.getOrDefault(way, List.of()).isEmpty());
  }

  private int someVertex() {
    return lines.values().stream().flatMap(List::stream).reduce(0, Math::max);
  }
}
