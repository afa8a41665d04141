package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** This service holds runs 9 and 10, and some other has only 9. */
class AgreementTest {
  private long nanos;
  private final Agreement<String> runs = new Agreement<>(() -> nanos);
  private final CompletableFuture<?> ninthReleased = runs.add(9, "ninth");
  private final CompletableFuture<?> tenthReleased = runs.add(10, "tenth");

  private String after(long moreNanos) {
    nanos += moreNanos;
    runs.review(run -> run <= 9);
    return runs.agreed();
  }

  @Test
  void whileTheClusterIsDownItStaysAtTheRunThatAllHave() {
    assertThat(after(100 * Agreement.PATIENCE_NANOS)).isEqualTo("ninth");
    assertThat(runs.isOverdue()).isTrue();
    assertThat(ninthReleased).isNotDone();
  }

  @Test
  void whileTheClusterWorksItLeavesASlowServiceBehindAndKeepsTheOldRunForAWhile() {
    assertThat(after(Agreement.PATIENCE_NANOS + 1)).isEqualTo("ninth");
    runs.clusterWorked(nanos);

    assertThat(after(0)).isEqualTo("tenth");
    assertThat(runs.held(9)).isCompletedWithValue("ninth");
    after(Agreement.KEEP_NANOS + 1);
    assertThat(runs.held(9)).isCompletedWithValue("tenth");
    assertThat(ninthReleased).isDone();
    assertThat(tenthReleased).isNotDone();
  }

  private void leaveOneOfTwoServicesAtTheNinth(long moreNanos) {
    nanos += moreNanos;
    runs.keepFrom(9);
    runs.review(_ -> true);
  }

  @Test
  void theRunOfAServiceThatNobodyWaitsForIsKeptUntilTheClusterHasWorkedOnForAWhile() {
    leaveOneOfTwoServicesAtTheNinth(0);
    leaveOneOfTwoServicesAtTheNinth(100 * Agreement.PATIENCE_NANOS);
    assertThat(runs.agreed()).isEqualTo("tenth");
    assertThat(ninthReleased).isNotDone();

    runs.clusterWorked(nanos);
    leaveOneOfTwoServicesAtTheNinth(Agreement.KEEP_NANOS + 1);
    assertThat(ninthReleased).isDone();
  }

  @Test
  void aRequestForTheNewerRunWaitsOnlySoLong() {
    CompletableFuture<String> awaited = runs.agreed(10);

    after(Agreement.PATIENCE_NANOS);
    assertThat(awaited).isNotDone();
    after(1);
    assertThat(awaited).isCompletedWithValue("tenth");
  }
}
