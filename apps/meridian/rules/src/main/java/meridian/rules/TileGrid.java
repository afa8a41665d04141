package meridian.rules;

/**
 * Divides the times between a wide cell's vertices into square tiles. Its vertices are taken in
 * <em>strips</em> of 32: first the own ones, whose strips are called <em>bands</em>, and then the
 * boundary. A vertex's <em>lane</em> is its place in its strip. A tile is held row by row.
 */
record TileGrid(int own, int size) {
  static final int SIDE = 32;
  static final int AREA = SIDE * SIDE;

  /** What a tile has where there is no route, or no vertex. */
  static final int NEVER = Integer.MAX_VALUE;

  int bands() {
    return Math.ceilDiv(own, SIDE);
  }

  int strips() {
    return bands() + Math.ceilDiv(size - own, SIDE);
  }

  int first(int strip) {
    return strip * SIDE < own ? strip * SIDE : strip * SIDE - spareLanes();
  }

  int end(int strip) {
    return Math.min(first(strip) + SIDE, strip * SIDE < own ? own : size);
  }

  int strip(int vertex) {
    return position(vertex) / SIDE;
  }

  int lane(int vertex) {
    return position(vertex) % SIDE;
  }

  private int position(int vertex) {
    return vertex < own ? vertex : vertex + spareLanes();
  }

  private int spareLanes() {
    return -own & (SIDE - 1);
  }

  /**
   * For each of some vertices in a list, the position after those that follow it in the list as
   * they do in its strip.
   */
  int[] spanEnds(int[] vertices, int start, int count) {
    int[] ends = new int[count];
    for (int at = count - 1; at >= 0; at--) {
      int next = vertices[start + at] + 1;
      boolean goesOn = at + 1 < count && vertices[start + at + 1] == next && lane(next) != 0;
      ends[at] = goesOn ? ends[at + 1] : at + 1;
    }
    return ends;
  }

  static void transpose(int[] tile, int[] into, int first) {
    for (int row = 0; row < SIDE; row++) {
      for (int lane = 0; lane < SIDE; lane++) {
        into[first + row * SIDE + lane] = tile[lane * SIDE + row];
      }
    }
  }
}
