package meridian.osm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import meridian.graph.Graph;
import meridian.graph.Links;

/**
 * The states that make a car obey turn restrictions and barriers. A state remembers the longest run
 * of the last segments that begins some ban, so bans may overlap in any way.
 *
 * <p>A car that forgot at once could pass a banned turn, swing round at the next node and take it
 * from the other side. So it remembers its last segment up to the next junction or dead end, and
 * turns round only there.
 */
final class Turns {
  private final Network network;
  private final Graph graph;
  private final Links incoming;
  private final Set<List<Integer>> banned;
  private final Set<List<Integer>> beginnings = new HashSet<>();

  /** The segments that are remembered even by a car that remembered nothing before. */
  private final BitSet memorable = new BitSet();

  private final States states;
  private final Map<List<Integer>, Integer> stateOfMemory = new HashMap<>();
  private final List<List<Integer>> memories = new ArrayList<>();

  private Turns(Network network, Set<List<Integer>> banned) {
    this.network = network;
    this.graph = network.graph();
    this.incoming = new Links(graph.firstEdge(), graph.heads()).reversed();
    this.banned = banned;
    this.states = new States(graph.vertexCount());
    for (List<Integer> ban : banned) {
      memorable.set(ban.getFirst());
      IntStream.range(2, ban.size()).forEach(length -> beginnings.add(ban.subList(0, length)));
    }
    // A ferry's segments get heads of their own, by which positions know not to snap to them.
    memorable.or(network.ferries());
    IntStream.range(0, graph.edgeCount())
        .filter(edge -> network.barriers().get(graph.heads()[edge]))
        .forEach(memorable::set);
  }

  static States of(Network network, Set<List<Integer>> banned) {
    var turns = new Turns(network, banned);
    int nodeCount = network.graph().vertexCount();
    for (int state = 0; state < turns.states.count(); state++) {
      turns.addMoves(
          turns.states.nodes.get(state),
          state < nodeCount ? List.of() : turns.memories.get(state - nodeCount));
      turns.states.finishState();
    }
    return turns.states;
  }

  private void addMoves(int node, List<Integer> memory) {
    for (int edge = graph.firstEdge()[node]; edge < graph.firstEdge()[node + 1]; edge++) {
      if (memory.isEmpty()) {
        states.move(edge, memorable.get(edge) ? state(List.of(edge)) : graph.heads()[edge]);
        continue;
      }
      List<Integer> driven = new ArrayList<>(memory);
      driven.add(edge);
      boolean back = graph.heads()[edge] == graph.tail(memory.getLast());
      boolean possible = network.barriers().get(node) ? back : !back || isTurningPlace(node);
      if (possible && endings(driven).stream().noneMatch(banned::contains)) {
        states.move(edge, after(node, driven));
      }
    }
  }

  private int after(int node, List<Integer> driven) {
    for (List<Integer> ending : endings(driven)) {
      if (beginnings.contains(ending)) {
        return state(ending);
      }
    }
    int edge = driven.getLast();
    int head = graph.heads()[edge];
    boolean couldSwingRound =
        graph.edge(head, node) >= 0 && !isTurningPlace(head) && !network.barriers().get(node);
    return memorable.get(edge) || couldSwingRound ? state(List.of(edge)) : head;
  }

  /** Longest first. */
  private static List<List<Integer>> endings(List<Integer> driven) {
    return IntStream.range(0, driven.size() - 1)
        .mapToObj(first -> driven.subList(first, driven.size()))
        .toList();
  }

  /** Anything but a node in the middle of a road that goes on. */
  private boolean isTurningPlace(int node) {
    long neighbours =
        IntStream.concat(
                Arrays.stream(graph.heads(), graph.firstEdge()[node], graph.firstEdge()[node + 1]),
                Arrays.stream(incoming.heads(), incoming.first()[node], incoming.first()[node + 1]))
            .distinct()
            .count();
    return neighbours != 2 || graph.degree(node) < 2;
  }

  private int state(List<Integer> memory) {
    return stateOfMemory.computeIfAbsent(
        memory,
        _ -> {
          memories.add(memory);
          return states.add(graph.heads()[memory.getLast()]);
        });
  }
}
