package blackboard.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
  @Test
  void aValueThatComesJustAsItsWaiterIsInterruptedIsReturned() {
    var take =
        new CompletableFuture<String>() {
          @Override
          public boolean cancel(boolean interrupt) {
            complete("the tuple");
            return super.cancel(interrupt);
          }
        };
    Thread.currentThread().interrupt();
    try {
      assertThat(Futures.await(take)).isEqualTo("the tuple");
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }
}
