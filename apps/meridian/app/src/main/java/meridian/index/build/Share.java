package meridian.index.build;

import meridian.graph.BadInputException;
import meridian.graph.Numbers;

/**
 * One loader's part of a load that several do at once. The first also finishes the load.
 *
 * @param number from 1 to {@code count}
 */
public record Share(int number, int count) {
  public static final Share ALL = new Share(1, 1);

  private static final int MOST_PARTS = 1024;

  /** Reads the value of {@code --part}. */
  public static Share parse(String part) {
    String[] halves = part.split("/", -1);
    if (halves.length != 2) {
      throw new BadInputException("--part must be like 2/8, and not " + part);
    }
    long count = Numbers.whole(halves[1], "count of parts", 1, MOST_PARTS);
    return new Share((int) Numbers.whole(halves[0], "part", 1, count), (int) count);
  }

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
