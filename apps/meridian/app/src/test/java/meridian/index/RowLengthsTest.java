package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.graph.Graph;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A row that changes its length is copied, logged and pushed whole, so traffic must seldom do that.
 */
class RowLengthsTest {
  private static final int SIDE = 12;

  private final Graph graph = Graphs.grid(SIDE);
  private final List<Integer> growths = new ArrayList<>();
  private final Interpreter space =
      new Interpreter() {
        @Override
        protected void stored(long key, byte @Nullable [] before, byte[] after) {
          if (before != null && before.length != after.length) {
            growths.add(after.length - before.length);
          }
        }
      };

  RowLengthsTest() {
    space.load(graph, List.of(), CellTree.Sizes.USUAL);
  }

  @Test
  void aFewClosuresAndStatedWeightsChangeNoLength() {
    for (int weight : new int[] {graph.weights()[0], 77, TrafficRow.CLOSED}) {
      IntStream.range(0, 8).forEach(edge -> set(edge, weight));
    }
    assertThat(closureCount()).isEqualTo(8);
    IntStream.range(0, 8).forEach(edge -> set(edge, TrafficRow.RESET));
    assertThat(closureCount()).isZero();
    assertThat(growths).isEmpty();
  }

  @Test
  void manyClosuresGrowTheRowSeldomAndGiveTheRoomBack() {
    IntStream.range(0, 120).forEach(edge -> set(edge, TrafficRow.CLOSED));
    assertThat(closureCount()).isEqualTo(120);
    assertThat(growths).hasSizeBetween(1, 4);
    int most = growths.stream().mapToInt(bytes -> bytes).sum();
    IntStream.range(0, 120).forEach(edge -> set(edge, TrafficRow.OPEN));
    assertThat(closureCount()).isZero();
    assertThat(growths.stream().mapToInt(bytes -> bytes).sum()).isLessThan(most / 4);
  }

  private void set(int edge, int weight) {
    int from = edge / (SIDE - 1) * SIDE + edge % (SIDE - 1);
    var row = new TrafficRow(graph.ids()[from], graph.ids()[from + 1], weight);
    new RoadIndex(space).traffic(List.of(row)).tuples().forEach(space::write);
    space.runInStages();
  }

  private int closureCount() {
    return space.rows().stream()
        .mapToInt(row -> row instanceof Weights weights ? weights.allClosures().size() : 0)
        .sum();
  }
}
