package meridian.index.build;

/**
 * One loader's part of a load that several do at once. The first also finishes the load.
 *
 * @param number from 1 to {@code count}
 */
public record Share(int number, int count) {
  public static final Share ALL = new Share(1, 1);

  public boolean isFirst() {
    return number == 1;
  }

  int ownerOf(Plot plot, int allVertices) {
    return numberAt(plot.offset(), allVertices);
  }

  /** Whether it builds a plot's root. */
  boolean owns(Plot plot, int allVertices) {
    return ownerOf(plot, allVertices) == number;
  }

  /** Whether it may build anything in a plot. */
  boolean meets(Plot plot, int allVertices) {
    return numberAt(plot.offset(), allVertices) <= number
        && numberAt(plot.offset() + plot.vertexCount(), allVertices) >= number;
  }

  private int numberAt(int offset, int allVertices) {
    return 1 + (int) ((long) offset * count / Math.max(1, allVertices));
  }
}
