package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;

/**
 * All that is drawn across tiles: the roads between them, motorways, railways and hubs. It is about
 * a hundredth of a country. Each of its vertices is either a point of a tile's lattice, or one more
 * vertex of the tile that it lies in.
 */
final class Overlay {
  final Sketch sketch = new Sketch(1024);

  /** For each vertex, its tile and its index there. */
  final IntArrayList tiles = new IntArrayList();

  final IntArrayList indexes = new IntArrayList();

  /** For each tile, how many vertices it has beyond its lattice. */
  final int[] extras;

  private final LongIntHashMap byPoint = new LongIntHashMap();

  Overlay(int tileCount) {
    extras = new int[tileCount];
  }

  /** The vertex for a point of a lattice. */
  int at(Tile tile, int point) {
    long key = (long) tile.index << 32 | point;
    if (byPoint.putIfAbsent(key, sketch.vertexCount())) {
      tile.place(sketch, point);
      tiles.add(tile.index);
      indexes.add(point);
    }
    return byPoint.get(key);
  }

  /** A new vertex at a place, given in tiles. */
  int add(Tile tile, double east, double north) {
    return added(tile, Tile.place(sketch, east, north));
  }

  int addBeside(Tile tile, int other) {
    return added(tile, sketch.vertexBeside(other));
  }

  private int added(Tile tile, int vertex) {
    tiles.add(tile.index);
    indexes.add(tile.points() + extras[tile.index]++);
    return vertex;
  }
}
