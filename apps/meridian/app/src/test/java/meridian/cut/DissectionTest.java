package meridian.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import org.junit.jupiter.api.Test;

class DissectionTest {
  private static final int SCRAPS = 4000;
  private static final int WIDTH = 1_000_000;

  /** A search by position reads every leaf whose box holds it. */
  @Test
  void theLeavesOfScatteredScrapsCoverTheMapAboutOnce() {
    var random = new SplittableRandom(1);
    var edges = new EdgeList(2 * SCRAPS);
    var at = new Graph.Coordinates(new int[2 * SCRAPS], new int[2 * SCRAPS]);
    for (int v = 0; v < 2 * SCRAPS; v += 2) {
      edges.addBothWays(v, v + 1, 1);
      Arrays.fill(at.longitudes(), v, v + 2, random.nextInt(-WIDTH / 2, WIDTH / 2));
      Arrays.fill(at.latitudes(), v, v + 2, random.nextInt(WIDTH));
    }
    Graph graph = edges.toGraph(2 * SCRAPS).withCoordinates(at);
    Piece root = new Dissection(256, _ -> {}).of(graph, graph.vertexCount());
    assertThat(leavesArea(root, at)).isBetween(0.5, 1.0);
  }

  /** As a part of the map's. */
  private static double leavesArea(Piece piece, Graph.Coordinates at) {
    return piece.children().isEmpty()
        ? extent(piece, at.longitudes()) * extent(piece, at.latitudes())
        : piece.children().stream().mapToDouble(child -> leavesArea(child, at)).sum();
  }

  private static double extent(Piece piece, int[] positions) {
    var all = Arrays.stream(piece.vertices()).map(v -> positions[v]).summaryStatistics();
    return (double) (all.getMax() - all.getMin()) / WIDTH;
  }
}
