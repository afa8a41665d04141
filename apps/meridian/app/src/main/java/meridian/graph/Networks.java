package meridian.graph;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The open networks that a place on a map lies on, as {@link Copy#network} numbers them. Barriers
 * and banned turns may keep several apart at one node.
 */
public final class Networks {
  public static final Networks MAIN = of(IntStream.of(Copy.MAIN_NETWORK));

  /** Nearly always one or none. A large table compares them for each of millions of trips. */
  private final int[] numbers;

  private Networks(int[] numbers) {
    this.numbers = numbers;
  }

  public static Networks of(IntStream numbers) {
    return new Networks(numbers.filter(number -> number != Copy.NO_NETWORK).toArray());
  }

  /** Those of the node that a vertex stands for. */
  public static Networks at(long[] labels, int vertex) {
    return of(Copy.places(labels, vertex).map(place -> Copy.network(labels[place])));
  }

  /** Whether trips from a vertex's node begin on the main network, and it lies on no other. */
  public static boolean startsOnMain(long[] labels, int vertex) {
    int start = Copy.places(labels, vertex).findFirst().orElseThrow();
    return Copy.network(labels[start]) == Copy.MAIN_NETWORK
        && Arrays.stream(at(labels, vertex).numbers).allMatch(one -> one == Copy.MAIN_NETWORK);
  }

  /** If so, a trip between the two places needed no zone when the map was loaded. */
  public boolean meet(Networks others) {
    for (int one : numbers) {
      for (int other : others.numbers) {
        if (one == other) return true;
      }
    }
    return false;
  }
}
