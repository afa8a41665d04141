package meridian.osm;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.SpatialGraph;

/**
 * The states that make a car obey turn restrictions and barriers. A state remembers the longest run
 * of the last segments that begins some ban, so bans may overlap in any way.
 *
 * <p>A car that forgot at once could pass a banned turn, swing round at the next node and take it
 * from the other side. So it remembers its last segment up to the next junction or dead end, and
 * turns round only there, or at a closure. It goes on remembering past the {@link
 * GuardedJunctions}.
 */
final class Turns {
  private final Network network;
  private final SpatialGraph graph;
  private final Runs runs;
  private final BitSet guarded;
  private final States states;

  /**
   * For each state but the starts, the run that it remembers; negative once it has turned round.
   */
  private final Column memories;

  private Turns(Network network, Runs runs, BitSet guarded, Columns columns) {
    this.network = network;
    this.graph = network.graph;
    this.runs = runs;
    this.guarded = guarded;
    states = new States(graph, columns);
    memories = columns.empty();
  }

  /** Uses up the runs. */
  static States of(Network network, Runs runs, BitSet guarded, Columns columns) {
    var turns = new Turns(network, runs, guarded, columns);
    long nodeCount = network.graph.vertexCount();
    for (int state = 0; state < turns.states.vertexCount(); state++) {
      if (state < nodeCount) {
        turns.addFirstMoves(state);
      } else {
        turns.addMoves(state, turns.memories.intAt(state - nodeCount));
      }
      turns.states.finishState();
    }
    turns.memories.discard();
    runs.discard();
    return turns.states;
  }

  /**
   * Whether even a car that remembered nothing before remembers a segment. A ferry's segments get
   * heads of their own, by which positions know not to snap to them.
   */
  private boolean isMemorable(long edge) {
    return runs.beginsBan(edge) || network.isFerry(edge) || network.isBarrier(graph.head(edge));
  }

  private void addFirstMoves(int node) {
    for (long edge = graph.first(node); edge < graph.first(node + 1); edge++) {
      states.move(edge, isMemorable(edge) ? state(List.of(edge)) : graph.head(edge));
    }
  }

  private void addMoves(int state, int run) {
    List<Long> memory = runs.segments(Math.abs(run));
    boolean hasTurned = run < 0;
    int node = states.node(state);
    int previous = graph.tail(memory.getLast());
    for (long edge = graph.first(node); edge < graph.first(node + 1); edge++) {
      List<Long> driven = new ArrayList<>(memory);
      driven.add(edge);
      boolean back = graph.head(edge) == previous;
      boolean possible = network.isBarrier(node) ? back : !back || network.isTurningPlace(node);
      if (isBanned(driven) || (hasTurned && !back)) {
        continue;
      }
      if (back && !hasTurned && guarded.get(node) && hasOpenWayOn(memory)) {
        states.move(States.GUARDED_TURN, add(node, -run));
      } else if (possible) {
        states.move(edge, after(node, driven));
      } else if (back
          && !network.isFerry(edge)
          && endings(driven).stream().noneMatch(runs::beginsBan)) {
        states.setTurnaround(state, node);
      }
    }
  }

  private boolean isBanned(List<Long> driven) {
    return endings(driven).stream().anyMatch(runs::isBanned);
  }

  private boolean hasOpenWayOn(List<Long> memory) {
    return network
        .waysOn(memory.getLast())
        .filter(next -> !network.isLocal(next))
        .anyMatch(next -> !isBanned(Stream.concat(memory.stream(), Stream.of(next)).toList()));
  }

  private int after(int node, List<Long> driven) {
    for (List<Long> ending : endings(driven)) {
      if (runs.beginsBan(ending)) {
        return state(ending);
      }
    }
    long edge = driven.getLast();
    int head = graph.head(edge);
    boolean couldSwingRound =
        graph.edge(head, node) >= 0
            && (!network.isTurningPlace(head) || guarded.get(head))
            && !network.isBarrier(node);
    return isMemorable(edge) || couldSwingRound ? state(List.of(edge)) : head;
  }

  /** The longest comes first. */
  private static List<List<Long>> endings(List<Long> driven) {
    return IntStream.range(0, driven.size() - 1)
        .mapToObj(first -> driven.subList(first, driven.size()))
        .toList();
  }

  private int state(List<Long> memory) {
    int run = runs.number(memory);
    if (runs.state(run) == 0) {
      runs.setState(run, add(graph.head(memory.getLast()), run));
    }
    return runs.state(run);
  }

  private int add(int node, int memory) {
    int state = states.add(node);
    memories.putInt((long) state - graph.vertexCount(), memory);
    return state;
  }
}
