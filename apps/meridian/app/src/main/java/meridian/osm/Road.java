package meridian.osm;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import meridian.graph.Street;

/**
 * A way that the profile may use.
 *
 * @param nodes at first their ids, and later their numbers, with -1 for one that has none
 * @param namesSide whether its tags say on which side cars drive
 * @param isPath whether it crosses the street at a crossing, and is not that street
 */
record Road(long[] nodes, WayUse use, Street street, boolean namesSide, boolean isPath) {
  /** The number of the node at an index. */
  int node(int index) {
    return (int) nodes[index];
  }

  /** Whether a segment leads to the node at an index, from the one before. */
  boolean hasSegmentTo(int index) {
    return nodes[index - 1] >= 0 && nodes[index] >= 0 && nodes[index - 1] != nodes[index];
  }

  int someNode() {
    return (int) Arrays.stream(nodes).reduce(0, Math::max);
  }

  WayUse.Direction direction(boolean forward) {
    return forward ? use.forward() : use.backward();
  }

  boolean isOpen(boolean forward) {
    return !direction(forward).verdict().isClosed();
  }

  Road renumbered(LongUnaryOperator numbers) {
    long[] others = new long[nodes.length];
    Arrays.setAll(others, i -> numbers.applyAsLong(nodes[i]));
    return new Road(others, use, street, namesSide, isPath);
  }

  Road with(int flags) {
    return new Road(nodes, use, street.with(flags), namesSide, isPath);
  }
}
