package meridian.generate;

import java.util.Arrays;
import java.util.stream.IntStream;
import meridian.graph.BadInputException;
import meridian.graph.Earth;
import meridian.graph.Graph;

/**
 * Tells motorways, main streets and the rest apart in any graph: by speed where there are
 * coordinates, and otherwise by how many routes use each edge.
 */
final class Roads {
  static final byte STREET = 0;
  static final byte MAIN = 1;
  static final byte MOTORWAY = 2;

  /** Railways, ferries and a hub's edges. */
  static final byte TRANSIT = 3;

  private static final int HUB_DEGREE = 100;
  private static final int LONGEST_ROAD_METRES = 4000;
  private static final int SAMPLE_SIZE = 200_000;
  private static final int MINUTE_MILLIS = 60_000;

  /** Edges by their tails, and their kinds. */
  record Ways(int[] firstEdge, int[] heads, byte[] kinds) {
    /** An edge onward that does not turn back, of this kind if there is one; -1 at a dead end. */
    int leaving(int vertex, int cameFrom, byte kind, Dice dice) {
      int degree = firstEdge[vertex + 1] - firstEdge[vertex];
      int start = degree == 0 ? 0 : dice.below(degree);
      int other = -1;
      for (int i = 0; i < Math.min(degree, 8); i++) {
        int edge = firstEdge[vertex] + (start + i) % degree;
        if (heads[edge] != cameFrom) {
          if (kinds[edge] == kind) {
            return edge;
          }
          other = kinds[edge] == TRANSIT ? other : edge;
        }
      }
      return other;
    }
  }

  final byte[] kinds;

  /** The weight that stands for a minute: 60,000 unless the graph's unit is plainly another. */
  final long minute;

  Roads(Graph graph, Dice dice) {
    if (graph.edgeCount() == 0) {
      throw new BadInputException("the graph has no edges");
    }
    kinds = new byte[graph.edgeCount()];
    Graph.Coordinates at = graph.coordinates();
    float[] scores = at == null ? usage(graph, dice) : new float[graph.edgeCount()];
    IntStream.range(0, graph.vertexCount())
        .parallel()
        .forEach(v -> {
          for (int e = graph.firstEdge()[v]; e < graph.firstEdge()[v + 1]; e++) {
            int head = graph.heads()[e];
            double metres = at == null ? 0 : Earth.metres(at, v, head);
            if (metres > LONGEST_ROAD_METRES
                || Math.max(graph.degree(v), graph.degree(head)) > HUB_DEGREE) {
              kinds[e] = TRANSIT;
            } else if (at != null) {
              scores[e] = (float) (metres / Math.max(1, graph.weights()[e]));
            }
          }
        });
    int[] sample = IntStream.generate(() -> dice.below(kinds.length)).limit(SAMPLE_SIZE).toArray();
    double[] sorted = Arrays.stream(sample).mapToDouble(e -> scores[e]).sorted().toArray();
    double median = sorted[SAMPLE_SIZE / 2];
    double main = at == null ? sorted[SAMPLE_SIZE * 80 / 100] : median * 1.3;
    double motorway =
        at == null ? sorted[SAMPLE_SIZE * 99 / 100] : sorted[SAMPLE_SIZE * 999 / 1000] * 0.85;
    for (int e = 0; e < kinds.length; e++) {
      if (kinds[e] != TRANSIT) {
        kinds[e] = scores[e] >= motorway ? MOTORWAY : scores[e] >= main ? MAIN : STREET;
      }
    }
    // A minute is about 500 metres of side street, or four of its edges.
    double estimate =
        at != null && median > 0
            ? 500 / median
            : 4.0
                * Arrays.stream(sample)
                    .map(e -> graph.weights()[e])
                    .sorted()
                    .toArray()[SAMPLE_SIZE / 2];
    minute = Math.abs(estimate / MINUTE_MILLIS - 1) < 0.5 ? MINUTE_MILLIS : (long) estimate + 1;
  }

  /** For each edge, how many vertices lie behind it in a few breadth-first trees. */
  private static float[] usage(Graph graph, Dice dice) {
    float[] usage = new float[graph.edgeCount()];
    int[] order = new int[graph.vertexCount()];
    int[] parents = new int[graph.vertexCount()];
    int[] behind = new int[graph.vertexCount()];
    for (int tree = 0; tree < 8; tree++) {
      Arrays.fill(behind, 0);
      order[0] = graph.tail(dice.below(graph.edgeCount()));
      behind[order[0]] = 1;
      int reached = 1;
      for (int i = 0; i < reached; i++) {
        for (int e = graph.firstEdge()[order[i]]; e < graph.firstEdge()[order[i] + 1]; e++) {
          int head = graph.heads()[e];
          if (behind[head] == 0) {
            behind[head] = 1;
            parents[head] = order[i];
            order[reached++] = head;
          }
        }
      }
      for (int i = reached - 1; i > 0; i--) {
        int vertex = order[i];
        behind[parents[vertex]] += behind[vertex];
        usage[graph.edge(parents[vertex], vertex)] += behind[vertex];
      }
    }
    return usage;
  }
}
