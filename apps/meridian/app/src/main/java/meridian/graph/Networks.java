package meridian.graph;

import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The open networks that a place on a map lies on, as {@link Copy#network} numbers them. Barriers
 * and banned turns may keep several apart at one node.
 */
public record Networks(Set<Integer> numbers) {
  public static final Networks MAIN = new Networks(Set.of(Copy.MAIN_NETWORK));

  public static Networks of(IntStream numbers) {
    return new Networks(
        numbers.filter(number -> number != Copy.NO_NETWORK).boxed().collect(Collectors.toSet()));
  }

  /** Those of the node that a vertex stands for. */
  public static Networks at(long[] labels, int vertex) {
    return of(Copy.places(labels, vertex).map(place -> Copy.network(labels[place])));
  }

  /** Whether trips from a vertex's node begin on the main network, and it lies on no other. */
  public static boolean startsOnMain(long[] labels, int vertex) {
    int start = Copy.places(labels, vertex).findFirst().orElseThrow();
    return Copy.network(labels[start]) == Copy.MAIN_NETWORK && at(labels, vertex).equals(MAIN);
  }

  /** If so, a trip between the two places needed no zone when the map was loaded. */
  public boolean meet(Networks others) {
    return !Collections.disjoint(numbers, others.numbers);
  }
}
