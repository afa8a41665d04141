package meridian.service;

import static meridian.service.LookupLine.SLICE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One thread on a clock of its own, where a lookup takes a thousandth of a slice. */
class LookupLineTest {
  private static final int PER_SLICE = 1000;

  private long nanos;
  private final LookupLine line = new LookupLine(() -> nanos);
  private final List<Runnable> tasks = new ArrayList<>();
  private final List<Integer> answered = new ArrayList<>();
  private int asked;
  private int refused;
  private boolean haveLeft;

  private final class Lookup implements LookupLine.Waiter {
    private final int number = asked++;

    @Override
    public boolean hasLeft() {
      return haveLeft;
    }

    @Override
    public void start() {
      answered.add(number);
      nanos += SLICE_NANOS / PER_SLICE;
    }

    @Override
    public void refuse() {
      refused++;
    }
  }

  /** Returns how long the lookups kept the thread from its next round. */
  private long round(int lookups, long otherWorkNanos) {
    long began = nanos;
    for (int i = 0; i < lookups; i++) {
      var lookup = new Lookup();
      if (line.hasTurn(tasks::add)) lookup.start();
      else line.join(lookup, tasks::add);
    }
    nanos += otherWorkNanos;
    List<Runnable> due = List.copyOf(tasks);
    tasks.clear();
    due.forEach(Runnable::run);
    return nanos - began - otherWorkNanos;
  }

  @Test
  void aFloodMakesNoRoundLongAndMostOfItsTurnsAreAnswers() {
    for (int i = 0; i < 1000; i++) {
      assertThat(round(i == 0 ? 40_000 : 2 * PER_SLICE, 0)).isLessThanOrEqualTo(2 * SLICE_NANOS);
    }

    assertThat(answered).isSorted();
    assertThat(refused)
        .isPositive()
        .isLessThanOrEqualTo(answered.size() / LookupLine.ANSWERS_PER_REFUSAL);
  }

  @Test
  void theBacklogOfAPauseIsAnsweredWhole() {
    round(200 * PER_SLICE, 0);
    while (!tasks.isEmpty()) round(0, 0);

    assertThat(answered.size()).isEqualTo(asked);
  }

  @Test
  void aRushOfChangesCostsNoLookup() {
    for (int i = 0; i < 100; i++) round(4 * PER_SLICE, Crowding.LONG_ROUND_NANOS);

    assertThat(answered.size()).isEqualTo(asked);
  }

  @Test
  void thoseWhoHaveLeftCostNoSearch() {
    round(10 * PER_SLICE, 0);
    haveLeft = true;

    assertThat(round(0, 0)).isZero();
    assertThat(answered.size() + refused).isEqualTo(asked);
  }
}
