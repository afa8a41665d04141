package meridian.generate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import meridian.graph.Earth;
import meridian.graph.Graph;

/**
 * A {@link Country}'s roads as an OpenStreetMap file. It holds only a few tiles at a time, and
 * draws each again for its nodes, its ways and its restrictions, since a file lists those in that
 * order.
 */
public final class CountryMap {
  private static final int TILES_AT_ONCE = 32;

  private interface Pass {
    void write(TileMap tile) throws IOException;
  }

  private final CountryParts country;
  private final long seed;

  private CountryMap(long edges, long seed) {
    this.country = Country.roads(Math.round(edges / TileMap.GROWTH), seed);
    this.seed = seed;
  }

  /** Writes a PBF file with about so many edges. The same arguments give the same file. */
  public static void write(Path file, long edges, long seed) throws IOException {
    var map = new CountryMap(edges, seed);
    try (var out = new PbfWriter(file)) {
      map.eachTile(tile -> out.nodes(tile.nodes));
      map.eachTile(tile -> out.ways(tile.ways));
      map.eachTile(tile -> out.restrictions(tile.restrictions));
    }
  }

  private void eachTile(Pass pass) throws IOException {
    for (int first = 0; first < country.blockCount(); first += TILES_AT_ONCE) {
      var some = IntStream.range(first, Math.min(country.blockCount(), first + TILES_AT_ONCE));
      for (TileMap tile : some.parallel().mapToObj(this::draw).toList()) {
        pass.write(tile);
      }
    }
  }

  /** A road between tiles is a way of the tile that it leaves, or that has its first end. */
  private TileMap draw(int index) {
    var map = new TileMap(country.tiles.get(index), country.block(index), seed);
    Graph overlay = country.overlay;
    for (int tail : country.overlayVertices(index)) {
      for (int edge = overlay.firstEdge()[tail]; edge < overlay.firstEdge()[tail + 1]; edge++) {
        int head = overlay.heads()[edge];
        boolean oneWay = overlay.edge(head, tail) < 0;
        if (oneWay || tail < head) {
          map.addWay(new long[] {nodeId(tail), nodeId(head)}, tags(tail, edge, oneWay));
        }
      }
    }
    return map;
  }

  private List<String> tags(int tail, int edge, boolean oneWay) {
    Graph overlay = country.overlay;
    int head = overlay.heads()[edge];
    if (oneWay) {
      int row = country.blockOf(country.numbers[tail]) / country.width;
      return List.of("highway=motorway", "oneway=yes", "ref=A" + (1 + row / 4));
    }
    if (!isOnLattice(tail) || !isOnLattice(head)) {
      return List.of("highway=motorway_link", "oneway=no");
    }
    double metres = Earth.metres(Objects.requireNonNull(overlay.coordinates()), tail, head);
    Highway highway = Highway.of(metres, overlay.weights()[edge]);
    return List.of(highway.tag, highway.nameTag(seed + edge));
  }

  private boolean isOnLattice(int overlayVertex) {
    int vertex = country.numbers[overlayVertex];
    int tile = country.blockOf(vertex);
    return vertex - country.starts()[tile] < country.tiles.get(tile).points();
  }

  private long nodeId(int overlayVertex) {
    int vertex = country.numbers[overlayVertex];
    int first = country.starts()[country.blockOf(vertex)];
    return TileMap.firstId(first) + vertex - first;
  }
}
