package blackboard.node.cluster;

import static blackboard.node.cluster.Shop.LONG;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.cluster.Shop.Trade;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client sends no change for a caller that has left, and its {@code Unknown} is final. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AbandonedChangesTest {
  enum Change {
    WRITE,
    KEYED_WRITE,
    REMOVAL,
    COMPLETION,
    RELEASE,
    KEYED_RELEASE,
    RETRY,
    DISCARD,
    DISCARD_ALL,
    PAUSE,
    CREATION,
    UPGRADE,
    DROP
  }

  @TempDir static Path folder;
  private static Embedded node;

  @BeforeAll
  static void start() {
    node = Embedded.start(folder);
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  private static void make(Change change, Shop shop, Blackboard cluster, AsyncSpace space) {
    String name = space.spec().name();
    String lease = shop.leases().getFirst();
    var small = Deployment.withPartitions(1);
    switch (change) {
      case WRITE -> space.write(new Trade.Row(4)).join();
      case KEYED_WRITE -> space.once("key").write(new Trade.Row(4)).join();
      case REMOVAL -> space.remove(Match.of(Trade.Row.class).where(Trade.Row::id, 1L), 0).join();
      case COMPLETION -> space.complete(lease, List.of(new Trade.Done(1))).join();
      case RELEASE -> space.renew(lease, Duration.ZERO).join();
      case KEYED_RELEASE -> space.once("key").renew(lease, Duration.ZERO).join();
      case RETRY -> space.unpark(Optional.empty(), false).join();
      case DISCARD -> space.discardAnyway(shop.parked().getFirst()).join();
      case DISCARD_ALL -> space.unpark(Optional.empty(), true).join();
      case PAUSE -> cluster.pauseRule(name, "fail", true);
      case CREATION -> cluster.deploy(name + "-new", Trade.class, small);
      case UPGRADE -> cluster.deploy(name, Trade.class, small);
      case DROP -> cluster.drop(name);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aChangeWaitsWhileItsCallerIsInDoubtAndAppliesOnlyIfThatHasStayed(Change change)
      throws InterruptedException {
    Shop shop = Shop.open(node.client(), change.name().toLowerCase(Locale.ROOT).replace('_', '-'));
    var before = shop.state();
    for (boolean leaves : List.of(true, false)) {
      var isKnown = new AtomicBoolean();
      var questions = new Semaphore(0);
      BooleanSupplier isInDoubt =
          () -> {
            questions.release();
            return !isKnown.get();
          };
      Blackboard cluster = node.client().until(() -> leaves, isInDoubt);
      AsyncSpace space = shop.space().async().until(() -> leaves, isInDoubt);
      var outcome =
          CompletableFuture.runAsync(
                  () -> make(change, shop, cluster, space), Thread::startVirtualThread)
              .handle((_, failure) -> Optional.ofNullable(failure).map(Throwable::getCause));
      var _ = outcome.thenRun(() -> questions.release(3));
      questions.acquire(3);

      assertThat(outcome).isNotDone();
      assertThat(shop.state()).isEqualTo(before);
      isKnown.set(true);
      if (leaves) {
        assertThat(outcome.join().orElseThrow()).hasMessageContaining("given up");
      } else {
        assertThat(outcome.join()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCompletionThatWaitsAtItsLeaderIsOverOnceItsCallerHearsUnknown(boolean closes)
      throws InterruptedException {
    Space space = Shop.open(node.client(), "held-" + closes).space();
    space.write(new Trade.Job(8, 7), new Trade.Job(9, 7));
    var jobs = space.lease(Match.of(Trade.Job.class).where(Trade.Job::customer, 7L), 2, LONG, LONG);
    Blackboard worker = Blackboard.connect(node.address(), Optional.empty());
    Space own = worker.space("held-" + closes, new Trade());
    var failure = new CompletableFuture<BlackboardException>();
    Thread caller =
        Thread.startVirtualThread(() -> {
          try {
            own.complete(jobs.get(1).lease(), List.of(new Trade.Done(9)));
          } catch (BlackboardException e) {
            failure.complete(e);
          }
        });
    Thread.sleep(300);
    if (closes) {
      worker.close();
    } else {
      caller.interrupt();
    }

    assertThat(failure.join()).isNotNull();
    space.complete(jobs.get(0).lease(), List.of());
    assertThat(space.read(Match.of(Trade.Done.class), Duration.ofSeconds(1))).isEmpty();
    if (!closes) worker.close();
  }
}
