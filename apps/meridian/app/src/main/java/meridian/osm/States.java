package meridian.osm;

import java.util.BitSet;
import java.util.List;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Copy;
import meridian.graph.Graph;
import meridian.graph.Links;
import meridian.graph.SpatialGraph;

/**
 * The states that a car can be in, and its moves between them, outside the heap. A state is a node
 * together with what still matters of the way there. State n is that of a car that starts at node
 * n. It may take all the node's segments, so the first moves have the numbers of those. States are
 * built in order: all of a state's moves, then {@link #finishState}.
 */
final class States implements Links {
  /** In place of a segment: the move, within one node, by which a car has crossed a zone. */
  static final long CROSSING = -1;

  /** The same for the move by which it turns round at one of the {@link GuardedJunctions}. */
  static final long GUARDED_TURN = -2;

  /** The states in which a trip may not end. */
  final BitSet unfinished = new BitSet();

  /** For each state but the starts, one more than its {@link #turnaround}, or 0. */
  private final Column turnarounds;

  private final SpatialGraph graph;
  private final int nodeCount;
  private final long segmentCount;

  /** These three leave out the starts and their moves, of which the graph tells. */
  private final Column nodes;

  private final Column moveEnds;
  private final Column segments;

  private final Column heads;
  private final Column flags;
  private final Column networks;
  private int count;
  private int finished;
  private long moveCount;

  States(SpatialGraph graph, Columns columns) {
    this.graph = graph;
    nodeCount = graph.vertexCount();
    segmentCount = graph.edgeCount();
    count = nodeCount;
    nodes = columns.empty();
    turnarounds = columns.empty();
    moveEnds = columns.empty();
    segments = columns.empty();
    heads = columns.ints(segmentCount);
    flags = columns.ints(nodeCount);
    networks = columns.ints(nodeCount);
  }

  /** The count of states. */
  @Override
  public int vertexCount() {
    return count;
  }

  @Override
  public long first(int state) {
    return state <= nodeCount ? graph.first(state) : moveEnds.longAt(state - nodeCount - 1L);
  }

  @Override
  public int head(long move) {
    return heads.intAt(move);
  }

  int node(int state) {
    return state < nodeCount ? state : nodes.intAt((long) state - nodeCount);
  }

  /** The segment that a move drives. */
  long segment(long move) {
    return move < segmentCount ? move : segments.longAt(move - segmentCount);
  }

  /** What is known so far of a state, as the flags of a {@link Copy}. */
  int flags(int state) {
    return flags.intAt(state);
  }

  void mark(int state, int more) {
    // A page that is never changed need not be written out again.
    if (more != 0) {
      flags.setInt(state, flags(state) | more);
    }
  }

  /** The open network that a state lies on, as {@link Copy#network} numbers them. */
  int network(int state) {
    return networks.intAt(state) + Copy.MAIN_NETWORK;
  }

  void setNetwork(int state, int network) {
    networks.putInt(state, network - Copy.MAIN_NETWORK);
  }

  /**
   * The earlier state of the same node in which a car goes on if the segment ahead is closed. It is
   * negative unless the car may turn round only then.
   */
  int turnaround(int state) {
    return state < nodeCount ? -1 : turnarounds.intAt((long) state - nodeCount) - 1;
  }

  void setTurnaround(int state, int earlier) {
    turnarounds.setInt((long) state - nodeCount, earlier + 1);
  }

  int add(int node) {
    int state = count;
    count = Graph.checkedSize(count + 1L);
    nodes.putInt((long) state - nodeCount, node);
    turnarounds.putInt((long) state - nodeCount, 0);
    flags.putInt(state, 0);
    setNetwork(state, Copy.MAIN_NETWORK);
    return state;
  }

  void move(long segment, int head) {
    if (moveCount >= segmentCount) {
      segments.putLong(moveCount - segmentCount, segment);
    }
    heads.putInt(moveCount++, head);
  }

  void finishState() {
    if (finished >= nodeCount) {
      moveEnds.putLong((long) finished - nodeCount, moveCount);
    }
    finished++;
  }

  void discard() {
    List.of(nodes, turnarounds, moveEnds, segments, heads, flags, networks)
        .forEach(Column::discard);
  }
}
