package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import meridian.graph.EdgeList;
import meridian.index.build.CellTree;
import meridian.index.search.KeptPaths;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptPathsTest {
  private static final int SIDE = 24;

  private static final class Keeping extends Interpreter {
    @Nullable KeptPaths paths;
    long cellReads;

    @Override
    public @Nullable KeptPaths paths() {
      return paths;
    }

    @Override
    public CellRows cell(long cell) {
      cellReads++;
      return super.cell(cell);
    }
  }

  /** Its weights make many ties, and loops that take no time. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 1 << 30})
  void aPathIsTheSameWhateverWasAskedBefore(long roomBytes) {
    var random = new Random(1);
    var edges = new EdgeList(4 * SIDE * SIDE);
    for (int vertex = 0; vertex < SIDE * SIDE; vertex++) {
      if ((vertex + 1) % SIDE != 0) edges.addBothWays(vertex, vertex + 1, random.nextInt(3));
      if (vertex >= SIDE) edges.addBothWays(vertex, vertex - SIDE, random.nextInt(3));
    }
    var space = new Keeping();
    space.load(edges.toGraph(SIDE * SIDE), List.of(), new CellTree.Sizes(16, 4, 1000));
    var index = new RoadIndex(space);
    var kept = new KeptPaths(roomBytes, 0);
    long savedReads = 0;
    for (int trip = 0; trip < 2000; trip++) {
      long from = 1L + random.nextInt(SIDE * SIDE);
      long to = 1L + random.nextInt(SIDE * SIDE);
      space.paths = null;
      space.cellReads = 0;
      long[] path = index.route(from, to, true).path();
      long reads = space.cellReads;
      space.paths = kept;
      space.cellReads = 0;
      assertThat(index.route(from, to, true).path()).isEqualTo(path);
      savedReads += reads - space.cellReads;
    }
    assertThat(savedReads).isPositive();
  }
}
