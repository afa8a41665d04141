package meridian.index.position;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Optional;
import java.util.OptionalLong;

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

  /** The first nodes of one stretch, and then those of another from some index on. */
  record Path(long[] first, int count, long[] rest, int restFrom) {
    int size() {
      return count + rest.length - restFrom;
    }

    long node(int index) {
      return index < count ? first[index] : rest[restFrom + index - count];
    }
  }

  Path upTo(int count) {
    return new Path(nodes, count, nodes, nodes.length);
  }

  /** The path from this stretch's start to the other's finish, if one runs into the other. */
  Optional<Path> into(Stretch finish) {
    long[] others = finish.nodes;
    for (int end = Math.min(2, others.length) + 1; end <= nodes.length; end++) {
      if (endsAlike(nodes, end, others)) {
        return Optional.of(upTo(end));
      }
    }
    for (int end = others.length - 1; end >= Math.min(2, nodes.length); end--) {
      if (endsAlike(others, end, nodes)) {
        return Optional.of(new Path(nodes, nodes.length, others, end));
      }
    }
    return Optional.empty();
  }

  /** Whether a path's first nodes end with another's last segment, or with its only node. */
  private static boolean endsAlike(long[] path, int count, long[] other) {
    return path[count - 1] == other[other.length - 1]
        && (other.length == 1 || path[count - 2] == other[other.length - 2]);
  }
}
