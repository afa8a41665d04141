package meridian.index.position;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * The road that a car must keep to after its start, or before its finish, because it cannot turn
 * round there. The index lets most cars swing round at any node, even one that only marks a bend.
 * That gains nothing except beside an end with a direction, so searches run between stretches.
 *
 * @param nodes in the order of driving, with both nodes of the end's own segment
 * @param joinsRoads false if no car can come onto it or leave it, as on a ring without a junction
 */
record Stretch(long[] nodes, boolean joinsRoads) {
  /** Just a node, or just a segment. */
  static Stretch of(long... nodes) {
    return new Stretch(nodes, true);
  }

  static Stretch after(Moves moves, long from, long to) {
    return walk(moves, from, to, true);
  }

  /** It reaches back as far as a car that comes the other way must drive before it can turn. */
  static Stretch before(Moves moves, long from, long to) {
    return walk(moves, to, from, false);
  }

  private static Stretch walk(Moves moves, long first, long second, boolean forward) {
    LongArrayList nodes = LongArrayList.from(first, second);
    long near = first;
    long far = second;
    boolean joinsRoads = true;
    while (joinsRoads && moves.isOpen(near, far) && moves.isOpen(far, near)) {
      OptionalLong next = moves.onward(near, far);
      if (next.isEmpty()) {
        break;
      }
      near = far;
      far = next.getAsLong();
      nodes.add(far);
      boolean closesRing = near == first && far == second;
      joinsRoads = !closesRing && (forward || moves.isOpen(far, near));
    }
    return new Stretch((forward ? nodes : nodes.reverse()).toArray(), joinsRoads);
  }

  /** The path from this stretch's start to the other's finish, if one runs into the other. */
  Optional<long[]> into(Stretch finish) {
    long[] others = finish.nodes;
    for (int end = 1; end <= nodes.length; end++) {
      if (end > Math.min(2, others.length) && endsAlike(nodes, end, others)) {
        return Optional.of(Arrays.copyOf(nodes, end));
      }
    }
    for (int end = others.length - 1; end >= Math.min(2, nodes.length); end--) {
      if (endsAlike(others, end, nodes)) {
        return Optional.of(
            LongStream.concat(Arrays.stream(nodes), Arrays.stream(others).skip(end)).toArray());
      }
    }
    return Optional.empty();
  }

  /** Whether a path's first nodes end with another's last segment, or with its only node. */
  private static boolean endsAlike(long[] path, int count, long[] other) {
    int shared = Math.min(2, other.length);
    return Arrays.equals(path, count - shared, count, other, other.length - shared, other.length);
  }
}
