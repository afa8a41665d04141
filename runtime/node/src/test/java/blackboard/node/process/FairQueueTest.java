package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.host.WorkerTurn;
import blackboard.core.machine.Urgency;
import blackboard.node.process.FairQueue.Waiting;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue queue = new FairQueue();

  @Test
  void aSpaceWithManyLongTurnsGetsNoMoreTimeThanOneWithAShortOne() {
    add(1, 100);
    add(2, 1);
    long[] nanos = run(10_000, 4000, 1000);
    assertThat(nanos[1]).isBetween(nanos[2] - 5000, nanos[2] + 5000);
  }

  @Test
  void aNewcomerDoesNotMakeUpForTheTimeBeforeItCame() {
    add(1, 2);
    run(10_000, 1000, 1000);
    add(2, 2);
    long[] nanos = run(100, 1000, 1000);
    assertThat(nanos[1]).isBetween(48_000L, 52_000L);
  }

  @Test
  void urgentTurnsGoFirstWithoutStarvingTheRest() {
    add(1, 1);
    queue.add(new Waiting(new WorkerTurn(1, () -> Urgency.SOON, () -> {}), queue.lane(1), 0));
    var order = new StringBuilder();
    for (int i = 0; i < 10; i++) {
      Waiting next = queue.remove();
      order.append(next.isUrgent() ? '!' : '.');
      queue.add(next);
    }
    assertThat(order).hasToString("!!!!.!!!!.");
  }

  @Test
  void theMostUrgentTurnPassesAllOthers() {
    for (Urgency urgency : List.of(Urgency.ROUTINE, Urgency.SOON, Urgency.SOON, Urgency.FIRST)) {
      queue.add(new Waiting(new WorkerTurn(1, () -> urgency, () -> {}), queue.lane(1), 0));
    }
    var order = new StringBuilder();
    for (int i = 0; i < 25; i++) {
      Waiting next = queue.remove();
      order.append(next.urgency().name().charAt(0));
      queue.add(next);
    }
    assertThat(order).hasToString("FFFFS".repeat(4) + "FFFFR");
  }

  private void add(int space, int turns) {
    for (int i = 0; i < turns; i++) {
      queue.add(
          new Waiting(
              new WorkerTurn(space, () -> Urgency.ROUTINE, () -> {}), queue.lane(space), 0));
    }
  }

  /** Each turn takes its space's time and comes again. Returns the time that each space had. */
  private long[] run(int turns, long... turnNanos) {
    long[] nanos = new long[3];
    for (int i = 0; i < turns; i++) {
      Waiting next = queue.remove();
      int space = ((WorkerTurn) next.job()).space();
      next.lane().used(turnNanos[space - 1]);
      nanos[space] += turnNanos[space - 1];
      queue.add(next);
    }
    return nanos;
  }
}
