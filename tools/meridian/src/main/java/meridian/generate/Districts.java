package meridian.generate;

import java.util.Arrays;
import meridian.graph.Graph;

/**
 * Divides any graph into connected districts of about one size, grown along roads from random
 * vertices. Districts are numbered at random, so a low number can stand for a busy place.
 */
final class Districts {
  private final int[] districtOf;
  private final int[] members;
  private final int[] firstMember;

  Districts(Graph graph, Roads roads, int size, Dice dice) {
    int vertexCount = graph.vertexCount();
    districtOf = new int[vertexCount];
    members = new int[vertexCount];
    Arrays.fill(districtOf, -1);
    int count = 0;
    for (int i = 0; i < Math.max(1, vertexCount / size); i++) {
      int centre = graph.tail(dice.below(graph.edgeCount()));
      if (districtOf[centre] < 0) {
        districtOf[centre] = count;
        members[count++] = centre;
      }
    }
    int reached = count;
    for (int i = 0; i < reached; i++) {
      for (int e = graph.firstEdge()[members[i]]; e < graph.firstEdge()[members[i] + 1]; e++) {
        int head = graph.heads()[e];
        if (districtOf[head] < 0 && roads.kinds[e] != Roads.TRANSIT) {
          districtOf[head] = districtOf[members[i]];
          members[reached++] = head;
        }
      }
    }
    firstMember = new int[count + 1];
    for (int v = 0; v < vertexCount; v++) {
      if (districtOf[v] < 0) {
        districtOf[v] = dice.below(count);
      }
      firstMember[districtOf[v]]++;
    }
    Arrays.parallelPrefix(firstMember, Integer::sum);
    for (int v = 0; v < vertexCount; v++) {
      members[--firstMember[districtOf[v]]] = v;
    }
  }

  /** A vertex of a district chosen with a lean to the busy ones. */
  int busyVertex(Dice dice) {
    return vertexIn(dice.rank(firstMember.length - 1), dice);
  }

  /** A vertex in the same district as this one. */
  int neighbourOf(int vertex, Dice dice) {
    return vertexIn(districtOf[vertex], dice);
  }

  private int vertexIn(int district, Dice dice) {
    return members[
        firstMember[district] + dice.below(firstMember[district + 1] - firstMember[district])];
  }
}
