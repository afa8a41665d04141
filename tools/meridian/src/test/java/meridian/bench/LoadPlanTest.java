package meridian.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.DoubleStream;
import meridian.bench.LoadPlan.Event;
import org.junit.jupiter.api.Test;

class LoadPlanTest {
  @Test
  void aSurgeHoldsBackOnlyTheTwoSecondsBeforeIt() {
    var surges = List.of(new Event(Event.Kind.SURGE, 0), new Event(Event.Kind.SURGE, 10));
    var plan = new LoadPlan(1000, 0, 1, 5, 20, surges, 0, Set.of(), 0, false);

    assertThat(DoubleStream.of(-3, -1, 0, 7.9, 8, 9.9, 10.1).map(plan::handedOverAt))
        .containsExactly(-3.0, 0.0, 0.0, 7.9, 10.0, 10.0, 10.1);
  }
}
