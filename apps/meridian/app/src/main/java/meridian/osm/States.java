package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;

/**
 * The states that a car can be in, and its moves between them. A state is a node together with what
 * still matters of the way there. State n is that of a car that starts at node n. They are built in
 * order: all of a state's moves, then {@link #finishState}.
 */
final class States {
  final IntArrayList nodes = new IntArrayList();
  final IntArrayList firstMove = IntArrayList.from(0);
  final IntArrayList heads = new IntArrayList();

  /** The segment that each move drives. */
  final IntArrayList segments = new IntArrayList();

  /** The states in which a trip may not end. */
  final BitSet unfinished = new BitSet();

  States(int nodeCount) {
    for (int node = 0; node < nodeCount; node++) {
      nodes.add(node);
    }
  }

  int count() {
    return nodes.size();
  }

  int add(int node) {
    nodes.add(node);
    return nodes.size() - 1;
  }

  void move(int segment, int head) {
    segments.add(segment);
    heads.add(head);
  }

  void finishState() {
    firstMove.add(heads.size());
  }

  Links links() {
    return new Links(firstMove.toArray(), heads.toArray());
  }
}
