package meridian.osm;

import com.carrotsearch.hppc.IntArrayList;
import java.util.BitSet;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.graph.Links;

/**
 * The states that a car can be in, and its moves between them. A state is a node together with what
 * still matters of the way there. State n is that of a car that starts at node n. They are built in
 * order: all of a state's moves, then {@link #finishState}.
 */
final class States {
  /** In place of a segment: the move, within one node, by which a car has crossed a zone. */
  static final int CROSSING = -1;

  final IntArrayList nodes = new IntArrayList();
  final IntArrayList firstMove = IntArrayList.from(0);
  final IntArrayList heads = new IntArrayList();

  /** The segment that each move drives. */
  final IntArrayList segments = new IntArrayList();

  /** What is known so far of each state, as the flags of a {@link Copy}. */
  final IntArrayList flags = new IntArrayList();

  /** The open network that each state lies on, as {@link Copy#network} numbers them. */
  final IntArrayList networks = new IntArrayList();

  /** The states in which a trip may not end. */
  final BitSet unfinished = new BitSet();

  States(int nodeCount) {
    for (int node = 0; node < nodeCount; node++) {
      add(node);
    }
  }

  int count() {
    return nodes.size();
  }

  int add(int node) {
    nodes.add(node);
    flags.add(0);
    networks.add(Copy.MAIN_NETWORK);
    return nodes.size() - 1;
  }

  boolean has(int state, int flag) {
    return (flags.get(state) & flag) != 0;
  }

  void mark(int state, int more) {
    flags.set(state, flags.get(state) | more);
  }

  void move(int segment, int head) {
    segments.add(segment);
    heads.add(head);
  }

  void finishState() {
    firstMove.add(heads.size());
  }

  IntStream moves(int state) {
    return IntStream.range(firstMove.get(state), firstMove.get(state + 1));
  }

  Links links() {
    return new Links(firstMove.toArray(), heads.toArray());
  }
}
