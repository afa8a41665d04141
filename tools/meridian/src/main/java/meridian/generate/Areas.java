package meridian.generate;

import java.util.Arrays;

/**
 * A country's {@link Districts}, made of whole tiles so that none need be drawn. They are grown
 * from the tiles of random vertices, and numbered at random.
 */
final class Areas {
  private final CountryParts country;
  private final int[] areaOf;

  /** The tiles by area, where each area's begin, and how many vertices come before each tile. */
  private final int[] tiles;

  private final int[] firstTile;
  private final int[] before;

  Areas(CountryParts country, int size, Dice dice) {
    this.country = country;
    int width = country.width;
    areaOf = new int[country.blockCount()];
    tiles = new int[areaOf.length];
    Arrays.fill(areaOf, -1);
    int count = 0;
    for (int i = 0; i < Math.max(1, country.vertexCount() / size); i++) {
      int centre = country.blockOf(dice.below(country.vertexCount()));
      if (areaOf[centre] < 0) {
        areaOf[centre] = count;
        tiles[count++] = centre;
      }
    }
    for (int i = 0, reached = count; i < reached; i++) {
      int tile = tiles[i];
      int west = tile % width == 0 ? tile : tile - 1;
      int east = tile % width == width - 1 ? tile : tile + 1;
      for (int next : new int[] {west, east, tile - width, tile + width}) {
        if (next >= 0 && next < areaOf.length && areaOf[next] < 0) {
          areaOf[next] = areaOf[tile];
          tiles[reached++] = next;
        }
      }
    }
    firstTile = new int[count + 1];
    Arrays.stream(areaOf).forEach(area -> firstTile[area]++);
    Arrays.parallelPrefix(firstTile, Integer::sum);
    for (int tile = 0; tile < areaOf.length; tile++) {
      tiles[--firstTile[areaOf[tile]]] = tile;
    }
    before = new int[tiles.length + 1];
    for (int i = 0; i < tiles.length; i++) {
      before[i + 1] = before[i] + country.starts()[tiles[i] + 1] - country.starts()[tiles[i]];
    }
  }

  int busyVertex(Dice dice) {
    return vertexIn(dice.rank(firstTile.length - 1), dice);
  }

  int neighbourOf(int vertex, Dice dice) {
    return vertexIn(areaOf[country.blockOf(vertex)], dice);
  }

  private int vertexIn(int area, Dice dice) {
    int first = before[firstTile[area]];
    int place = first + dice.below(before[firstTile[area + 1]] - first);
    int found = Arrays.binarySearch(before, firstTile[area], firstTile[area + 1], place);
    int i = found >= 0 ? found : ~found - 1;
    return country.starts()[tiles[i]] + place - before[i];
  }
}
