package meridian.index.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import meridian.rules.Catalog;
import meridian.rules.Releases;
import org.junit.jupiter.api.Test;

class SwitchOrdersTest {
  private static final long EARLIEST = Releases.NOTICE_RUNS;

  private long run;

  @Test
  void originsAreNotCopiedWhileAnOrderStandsHoweverLateItIs() {
    assertThat(stepsUntil(EARLIEST + Releases.NOTICE_RUNS, _ -> 0))
        .containsExactly("copy", "order at 0", "order at 0");
  }

  @Test
  void anOriginThatChangesAfterAnOrderIsCopiedBeforeTheNext() {
    assertThat(stepsUntil(EARLIEST + 3, now -> now < EARLIEST ? 0 : 1))
        .containsExactly("copy", "order at 0", "copy", "order at 1");
  }

  private List<String> stepsUntil(long switchRun, LongUnaryOperator originChangesAt) {
    List<String> steps = new ArrayList<>();
    var orders =
        new SwitchOrders(
            1,
            () -> state(++run >= switchRun, originChangesAt.applyAsLong(run)),
            () -> steps.add("copy"),
            changes -> steps.add("order at " + changes));
    assertThat(orders.carryOut().run()).isEqualTo(switchRun);
    return steps;
  }

  private Release.State state(boolean hasSwitched, long originChanges) {
    var next = Optional.of(new Releases.Next(1, 1, 1, EARLIEST)).filter(_ -> !hasSwitched);
    return new Release.State(
        run,
        new Catalog(Catalog.KEY, 0, 0, 0, new long[0], hasSwitched ? 1 : 0, 0),
        new Releases(Catalog.KEY, 1, 0, next, List.of(), originChanges, 0));
  }
}
