package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Space;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import meridian.graph.Graph;
import meridian.graph.Street;
import meridian.graph.StreetMap;
import meridian.index.street.Junction;
import meridian.rules.Catalog;
import meridian.rules.Places;
import meridian.rules.Streets;
import meridian.rules.WayPage;

/** Reads the ways of a served map back, for its {@link ServedGraph}. */
final class ServedStreets {
  private ServedStreets() {}

  static StreetMap read(Space space, Catalog catalog, List<Places> cells, Graph graph) {
    List<StreetMap.Way> ways = unnamedWays(space, catalog);
    long[] wayIds = ways.stream().mapToLong(way -> way.street().way()).toArray();
    int[] owners = new int[graph.edgeCount()];
    Arrays.fill(owners, StreetMap.NO_WAY);
    var circles = new BitSet();
    var idsByCell = new LongObjectHashMap<long[]>();
    cells.forEach(cell -> idsByCell.put(cell.cell(), cell.ids()));
    space
        .scan(Match.of(Streets.class))
        .filter(row -> catalog.has(row.cell()))
        .forEach(row -> {
          long[] ids = idsByCell.get(row.cell());
          for (int node = 0; node < ids.length; node++) {
            var junction = new Junction(row, ids, node);
            circles.set(graph.vertexOf(ids[node]), junction.isTurningCircle());
            for (int arm = 0; arm < junction.armCount(); arm++) {
              if (junction.leadsOut(arm)) {
                Street street = junction.street(arm);
                int way = Arrays.binarySearch(wayIds, street.way());
                ways.set(way, ways.get(way).named(street));
                int edge =
                    graph.edge(graph.vertexOf(ids[node]), graph.vertexOf(junction.neighbour(arm)));
                owners[edge] = StreetMap.owner(way, junction.isForward(arm));
              }
            }
          }
        });
    return new StreetMap(ways, owners, circles);
  }

  private static List<StreetMap.Way> unnamedWays(Space space, Catalog catalog) {
    long directory = Catalog.pageKey(catalog.map(), 0);
    List<StreetMap.Way> ways = new ArrayList<>();
    space
        .scan(Match.of(WayPage.class))
        .filter(
            page -> page.page() > directory && page.page() < directory + catalog.firstIds().length)
        .sorted(Comparator.comparingLong(WayPage::page))
        .forEach(page -> {
          for (int i = 0; i < page.ids().length; i++) {
            ways.add(
                new StreetMap.Way(
                    Street.unnamed(page.ids()[i]),
                    page.directions()[i],
                    Arrays.copyOfRange(
                        page.nodes(), page.firstNode()[i], page.firstNode()[i + 1])));
          }
        });
    return ways;
  }
}
