package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.host.WorkerTurn;
import blackboard.core.machine.Urgency;
import blackboard.program.parts.Crew;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PoolTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

  @Test
  void everyJobRunsAndAllThreadsAreUsed() throws InterruptedException {
    Pool pool = new Pool("test", 4, failures::add);
    CountDownLatch left = new CountDownLatch(200_004);
    IntStream.range(0, 200_000).parallel().forEach(_ -> pool.execute(left::countDown));
    Phaser together = new Phaser(4);
    for (int i = 0; i < 4; i++) {
      pool.execute(() -> {
        together.arriveAndAwaitAdvance();
        left.countDown();
      });
    }
    left.await();
    pool.stop();
    assertThat(failures).isEmpty();
  }

  @Test
  void onlyIdleThreadsHelpAndTheyHearOfOtherWork() throws InterruptedException {
    Pool pool = new Pool("test", 2, failures::add);
    BlockingQueue<Object> seen = new LinkedBlockingQueue<>();
    Semaphore release = new Semaphore(0);
    CountDownLatch queuedRan = new CountDownLatch(1);
    pool.execute(() -> {
      Crew crew = Crew.ofThisThread();
      Phaser both = new Phaser(2);
      seen.add(crew.idle());
      crew.offer(() -> {
        both.arrive();
        release.acquireUninterruptibly();
      });
      both.arriveAndAwaitAdvance();
      seen.add(crew.idle());
      crew.offer(() -> seen.add("a dropped job ran"));
      seen.add(crew.isNeededElsewhere());
      pool.execute(queuedRan::countDown);
      seen.add(crew.isNeededElsewhere());
      release.release();
    });
    queuedRan.await();
    pool.stop();
    assertThat(seen).containsExactly(1, 0, false, true);
    assertThat(failures).isEmpty();
  }

  @Test
  void aJobThatGoesOnLetsOthersHaveATurn() throws InterruptedException {
    Pool pool = new Pool("test", 1, failures::add);
    List<String> turns = new ArrayList<>();
    CountDownLatch done = new CountDownLatch(2);
    pool.execute(() -> {
      pool.execute(repeating(pool, 3, () -> turns.add("a"), done));
      pool.execute(repeating(pool, 3, () -> turns.add("b"), done));
    });
    done.await();
    pool.stop();
    assertThat(turns).containsExactly("a", "b", "a", "b", "a", "b");
  }

  @Test
  void jobsThatKeepTheirThreadsDoNotStarveAnother() throws InterruptedException {
    Pool pool = new Pool("test", 2, failures::add);
    for (int i = 0; i < 3; i++) {
      CountDownLatch started = new CountDownLatch(1);
      pool.execute(repeating(pool, Integer.MAX_VALUE, started::countDown, started));
      started.await();
    }
    pool.stop();
    assertThat(failures).isEmpty();
  }

  @Test
  void aJobThatGoesOnAloneStaysOnItsThread() throws InterruptedException {
    Pool pool = new Pool("test", 4, failures::add);
    List<Thread> threads = new ArrayList<>();
    CountDownLatch done = new CountDownLatch(1);
    pool.execute(repeating(pool, 100, () -> threads.add(Thread.currentThread()), done));
    done.await();
    pool.stop();
    assertThat(threads).hasSize(100).containsOnly(threads.getFirst());
  }

  @Test
  void aSpaceThatHoldsEveryThreadGetsNoMoreAndStopsNoOther() throws InterruptedException {
    Pool pool = new Pool("test", 2, failures::add);
    Semaphore release = new Semaphore(0);
    AtomicInteger started = new AtomicInteger();
    Runnable holding =
        () -> {
          started.incrementAndGet();
          release.acquireUninterruptibly();
        };
    IntStream.range(0, 5)
        .forEach(_ -> pool.execute(new WorkerTurn(1, () -> Urgency.ROUTINE, holding)));
    while (started.get() < 2) {
      Thread.sleep(10);
    }
    CountDownLatch others = new CountDownLatch(3);
    IntStream.range(0, 3)
        .forEach(_ -> pool.execute(new WorkerTurn(2, () -> Urgency.ROUTINE, others::countDown)));
    while (!others.await(100, TimeUnit.MILLISECONDS)) {
      pool.relieve();
    }
    assertThat(started).hasValue(2);
    release.release(5);
    pool.stop();
    assertThat(failures).isEmpty();
  }

  @Test
  void whatAJobThrowsIsReported() throws InterruptedException {
    Error broken = new AssertionError("broken");
    new Pool("test", 1, failures::add)
        .execute(() -> {
          throw broken;
        });
    assertThat(failures.take()).isSameAs(broken);
  }

  private static Runnable repeating(Pool pool, int times, Runnable step, CountDownLatch done) {
    return new Runnable() {
      private int left = times;

      @Override
      public void run() {
        step.run();
        if (--left > 0) {
          pool.execute(this);
        } else {
          done.countDown();
        }
      }
    };
  }
}
