package meridian.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlowTest {
  private static final int ACROSS = 12;
  private static final int ALONG = 300;
  private static final int SIZE = ACROSS * ALONG;
  private static final int LANES = 100;

  @Test
  void aSearchInLanesFindsTheSameCutAndGivesUpOnlyPastTheLimit() {
    byte[] lanes = new byte[SIZE];
    for (int v = 0; v < SIZE; v++) {
      lanes[v] = (byte) (v * LANES / SIZE);
    }
    for (int seed = 0; seed < 100; seed++) {
      Supplier<Flow> strip = strip(new SplittableRandom(seed));
      Cut whole = strip.get().cut(Double.MAX_VALUE).orElseThrow();
      int width = whole.middle().length;

      Cut inLanes = strip.get().cut(lanes, LANES, paths -> paths > width).orElseThrow();
      assertThat(inLanes.middle()).isNotEmpty().isEqualTo(whole.middle());
      assertThat(inLanes.left()).isEqualTo(whole.left());
      assertThat(strip.get().cut(lanes, LANES, paths -> paths >= width)).isEmpty();
    }
  }

  /** A grid with gaps, and a few edges that jump along it. */
  private static Supplier<Flow> strip(SplittableRandom random) {
    List<List<Integer>> around =
        Stream.<List<Integer>>generate(ArrayList::new).limit(SIZE).toList();
    byte[] ends = new byte[SIZE];
    for (int v = 0; v < SIZE; v++) {
      ends[v] = v % ACROSS == 0 ? Flow.NEAR : v % ACROSS == ACROSS - 1 ? Flow.FAR : 0;
      int jump = random.nextInt(100) == 0 ? random.nextInt(SIZE) : SIZE;
      for (int other : new int[] {ends[v] == Flow.FAR ? SIZE : v + 1, v + ACROSS, jump}) {
        if (other < SIZE && other != v && random.nextInt(10) < 7) {
          around.get(v).add(other);
          around.get(other).add(v);
        }
      }
    }
    int[] first = new int[SIZE + 1];
    for (int v = 0; v < SIZE; v++) {
      first[v + 1] = first[v] + around.get(v).size();
    }
    int[] neighbours = around.stream().flatMap(List::stream).mapToInt(v -> v).toArray();
    int[] positions = IntStream.range(0, SIZE).map(v -> v % ACROSS).toArray();
    return () -> new Flow(first, neighbours, positions, ends);
  }
}
