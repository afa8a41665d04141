package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** Large requests wait for runs before they fill the backlog for everybody. */
class GivingWayTest {
  private long millis;
  private final Backlog backlog = new Backlog(() -> millis * 1_000_000, Duration.ofSeconds(3));
  private final List<CompletableFuture<Long>> awaited = new ArrayList<>();

  GivingWayTest() {
    Objects.requireNonNull(backlog.add(500_000, 0)).shownIn(2);
  }

  @Test
  void aLargeRequestWaitsUntilTheOldRowsShowWhileSmallOnesPass() {
    millis = 1400;
    assertThat(giveWay()).isCompleted();
    millis = 1600;
    CompletableFuture<Boolean> held = giveWay();
    assertThat(backlog.add(200, 0)).isNotNull();
    awaited.getLast().complete(1L);
    assertThat(held).isNotDone();
    awaited.getLast().complete(2L);
    assertThat(held).isCompleted();
  }

  @Test
  void itGoesOnToBeJudgedIfNoRunEnds() {
    millis = 1600;
    CompletableFuture<Boolean> held = giveWay();
    awaited.getLast().completeExceptionally(new TimeoutException());
    assertThat(held).isCompleted();
  }

  private CompletableFuture<Boolean> giveWay() {
    return backlog.giveWay(
        0,
        (_, _) -> {
          awaited.add(new CompletableFuture<>());
          return awaited.getLast();
        });
  }
}
