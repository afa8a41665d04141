package meridian.index.load;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Saved;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadTest {
  private record Item(int number) {}

  private final AtomicInteger writes = new AtomicInteger();

  @Test
  void batchesThatAreRefusedAsBusyAreSavedOnceInTheEnd() {
    Queue<Record> saved = new ConcurrentLinkedQueue<>();
    var upload =
        new Upload(tuples -> {
          if (writes.incrementAndGet() <= 6) {
            return failedFuture(new Refused(Reason.BUSY, "the queue is full"));
          }
          saved.addAll(tuples);
          return completedFuture(new Saved(new long[tuples.size()]));
        });
    List<Item> items = IntStream.range(0, 1000).mapToObj(Item::new).toList();
    upload.all(items);
    assertThat(saved).containsExactlyInAnyOrderElementsOf(items);
  }

  @Test
  void anyOtherFailureEndsTheLoadWithoutARetry() {
    for (RuntimeException failure :
        List.of(new Refused(Reason.FULL, "no memory"), new Unknown(Reason.UNAVAILABLE, "lost"))) {
      writes.set(0);
      var upload =
          new Upload(_ -> {
            writes.incrementAndGet();
            return failedFuture(failure);
          });
      assertThatThrownBy(() -> upload.all(List.of(new Item(1)))).isSameAs(failure);
      assertThat(writes).hasValue(1);
    }
  }
}
