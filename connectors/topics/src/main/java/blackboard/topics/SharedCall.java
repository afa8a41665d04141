package blackboard.topics;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * A question to Kafka that many workers ask. Each gets an answer that was sought after it asked.
 */
final class SharedCall<T> {
  private final Supplier<T> call;
  private final ReentrantLock turn = new ReentrantLock(true);
  private Supplier<T> outcome;
  private long soughtNanos = System.nanoTime();

  SharedCall(Supplier<T> call) {
    this.call = call;
    outcome = call;
  }

  T get() {
    long askedNanos = System.nanoTime();
    try {
      turn.lockInterruptibly();
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    try {
      if (soughtNanos - askedNanos <= 0) seek();
      return outcome.get();
    } finally {
      turn.unlock();
    }
  }

  private void seek() {
    long beganNanos = System.nanoTime();
    try {
      T answer = call.get();
      outcome = () -> answer;
    } catch (RetriableException e) {
      // Otherwise each worker would wait out a timeout of its own, in turn.
      outcome =
          () -> {
            throw e;
          };
    }
    soughtNanos = beganNanos;
  }
}
