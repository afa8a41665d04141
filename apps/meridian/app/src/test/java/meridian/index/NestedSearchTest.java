package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import meridian.graph.EdgeList;
import meridian.index.build.CellTree;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A thread that asks another service may run another lookup before it goes on with its own. */
class NestedSearchTest {
  private static final int SIDE = 24;

  private static final class Interrupted extends Interpreter {
    @Nullable Runnable other;
    boolean admitsToWaiting = true;
    private boolean isInOther;

    @Override
    public boolean mayWait() {
      return admitsToWaiting && other != null && !isInOther;
    }

    @Override
    public CellRows cell(long cell) {
      if (other != null && !isInOther) {
        isInOther = true;
        other.run();
        isInOther = false;
      }
      return super.cell(cell);
    }
  }

  private final Random random = new Random(1);

  private Interrupted grid() {
    var edges = new EdgeList(4 * SIDE * SIDE);
    for (int vertex = 0; vertex < SIDE * SIDE; vertex++) {
      if ((vertex + 1) % SIDE != 0) edges.addBothWays(vertex, vertex + 1, 1 + random.nextInt(99));
      if (vertex >= SIDE) edges.addBothWays(vertex, vertex - SIDE, 1 + random.nextInt(99));
    }
    var space = new Interrupted();
    space.load(edges.toGraph(SIDE * SIDE), List.of(), new CellTree.Sizes(16, 4, 1000));
    return space;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchThatLosesItsArraysFailsAndGivesNoWrongAnswer(boolean withPath) {
    Interrupted space = grid();
    space.admitsToWaiting = false;
    var index = new RoadIndex(space);
    int failures = 0;
    for (int trip = 0; trip < 1000; trip++) {
      long from = anyId();
      long to = anyId();
      space.other = null;
      Route alone = index.route(from, to, withPath);
      space.other =
          () -> {
            if (random.nextInt(8) == 0) index.route(anyId(), anyId(), true);
          };
      try {
        assertThat(index.route(from, to, withPath)).usingRecursiveComparison().isEqualTo(alone);
      } catch (IllegalStateException e) {
        assertThat(e).hasMessageContaining("inside another");
        failures++;
      }
    }
    assertThat(failures).isBetween(1, 999);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherLookupAtEachReadChangesNoAnswer(boolean withPath) {
    Interrupted space = grid();
    var index = new RoadIndex(space);
    for (int trip = 0; trip < 300; trip++) {
      long from = anyId();
      long to = anyId();
      space.other = null;
      Route alone = index.route(from, to, withPath);
      space.other = () -> index.route(anyId(), anyId(), true);
      assertThat(index.route(from, to, withPath)).usingRecursiveComparison().isEqualTo(alone);
    }
  }

  private long anyId() {
    return 1L + random.nextInt(SIDE * SIDE);
  }
}
