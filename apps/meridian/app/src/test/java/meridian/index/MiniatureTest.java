package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MiniatureTest {
  /** A rehearsal hides its failures, so nothing else would notice. */
  @Test
  void itsLookupsReachOpenCellsAndEndInEveryWay() {
    var miniature = new Miniature();
    var random = new SplittableRandom(1);
    int[] ends = new int[4];
    for (int i = 0; i < 400; i++) {
      try {
        Route route = miniature.anyRoute(random, true);
        ends[!route.reachable() ? 0 : route.path().length == 0 ? 1 : 2]++;
      } catch (LongSearchException _) {
        ends[3]++;
      }
    }
    assertThat(ends).doesNotContain(0);
  }
}
