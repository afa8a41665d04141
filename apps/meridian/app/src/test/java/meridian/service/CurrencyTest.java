package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CurrencyTest {
  private static final Duration LONG_CUT = Currency.TRUSTED.plusSeconds(1);

  private final AtomicLong nanos = new AtomicLong();
  private final BlockingQueue<CompletableFuture<Boolean>> checks = new LinkedBlockingQueue<>();
  private final Currency currency =
      new Currency(
          nanos::get,
          () -> {
            var check = new CompletableFuture<Boolean>();
            checks.add(check);
            return check;
          });

  private CompletableFuture<String> write() {
    return currency.whenTrusted(() -> completedFuture("written"));
  }

  private void pass(Duration time) {
    nanos.addAndGet(time.toNanos());
  }

  @Test
  void noWriteWaitsWhileTheClusterAnswers() {
    for (int i = 0; i < 20; i++) {
      pass(Currency.TRUSTED.dividedBy(3));
      currency.renew();
      assertThat(write()).isCompletedWithValue("written");
      checks.remove().complete(true);
    }
  }

  @Test
  void afterALongCutWritesWaitUntilTheMirrorHasCaughtUp() {
    pass(LONG_CUT);
    CompletableFuture<String> refused = write();
    checks.remove().completeExceptionally(new IllegalStateException("no leader"));
    assertThatThrownBy(refused::join).hasMessageContaining("no leader");

    CompletableFuture<String> one = write();
    CompletableFuture<String> other = write();
    assertThat(one).isNotDone();
    checks.remove().complete(true);
    assertThat(one.join()).isEqualTo(other.join());
    assertThat(checks).isEmpty();
  }

  @Test
  void aCheckFromBeforeAPauseProvesNothing() throws InterruptedException {
    pass(LONG_CUT);
    CompletableFuture<String> waiting = write();
    pass(LONG_CUT);
    checks.remove().complete(true);
    CompletableFuture<Boolean> again = checks.take();
    assertThat(waiting).isNotDone();
    again.complete(true);
    assertThat(waiting.join()).isEqualTo("written");
  }
}
