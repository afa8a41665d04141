package blackboard.client.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class SharedWaitsTest {
  private static final Duration LIMIT = Duration.ofSeconds(1);

  private final List<CompletableFuture<Integer>> begun = new ArrayList<>();
  private final List<Duration> limits = new ArrayList<>();
  private final List<CompletableFuture<Boolean>> pauses = new ArrayList<>();
  private final SharedWaits<Integer> waits =
      new SharedWaits<>(
          limit -> {
            limits.add(limit);
            return added(begun);
          },
          _ -> added(pauses),
          () -> 0);

  private static <T> CompletableFuture<T> added(List<CompletableFuture<T>> to) {
    to.add(new CompletableFuture<>());
    return to.getLast();
  }

  private CompletableFuture<Integer> await() {
    return waits.await(LIMIT, Runnable::run);
  }

  private void crowd() {
    var _ = await();
    var _ = await();
    begun.clear();
    limits.clear();
  }

  @Test
  void anExecutorThatRejectsFailsOnlyItsOwnCaller() {
    crowd();
    var rejected =
        waits.await(
            LIMIT,
            _ -> {
              throw new RejectedExecutionException();
            });
    var other = await();
    pauses.getFirst().complete(true);
    begun.getFirst().complete(7);

    assertThat(rejected.exceptionNow()).isInstanceOf(RejectedExecutionException.class);
    assertThat(other).isCompletedWithValue(7);
  }

  @Test
  void aLoneCallerIsNeverPutOff() {
    for (int i = 0; i < 5; i++) {
      var result = await();
      begun.get(i).complete(i);
      assertThat(result).isCompletedWithValue(i);
    }
    assertThat(pauses).isEmpty();
  }

  @Test
  void aCrowdSharesAWaitThatBeginsAfterItsLastCallerAndServesNoLaterOne() {
    crowd();
    var early = List.of(await(), await(), await());
    assertThat(begun).isEmpty();
    pauses.getFirst().complete(true);
    var late = await();

    assertThat(begun).hasSize(1);
    begun.getFirst().complete(7);
    assertThat(early).allSatisfy(each -> assertThat(each).isCompletedWithValue(7));
    assertThat(late).isNotDone();
  }

  @Test
  void eachCallerKeepsItsOwnLimitAndGetsItsFailure() {
    crowd();
    var patient = await();
    var hasty = waits.await(Duration.ZERO, Runnable::run);
    pauses.getFirst().complete(true);
    var late = new IllegalStateException();
    begun.getLast().completeExceptionally(late);

    assertThat(limits).containsExactly(LIMIT, Duration.ZERO);
    assertThat(hasty.exceptionNow()).isSameAs(late);
    assertThat(patient).isNotDone();
  }

  @Test
  void aWaitEndsOnlyOnceAllItsCallersHaveLeft() {
    crowd();
    var first = await();
    var second = await();
    first.cancel(false);
    first.cancel(false);
    pauses.getFirst().complete(true);
    assertThat(begun.getFirst()).isNotDone();

    second.cancel(false);
    assertThat(begun.getFirst()).isCancelled();
  }
}
