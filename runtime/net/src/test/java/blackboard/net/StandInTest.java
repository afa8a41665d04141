package blackboard.net;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Turns that another thread takes while the loop's own sleeps. */
@Timeout(60)
class StandInTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final NioNetwork network = NioNetwork.start("test-loop", Optional.empty(), failures::add);

  /** Only the loop's lock guards this. */
  private int count;

  @AfterEach
  void close() {
    network.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void aTimerThatItSetsRings() throws InterruptedException {
    var rung = new CountDownLatch(1);
    standIn(() -> network.schedule(5, rung::countDown));
    rung.await();
  }

  @Test
  void aPortThatItOpensIsServed() throws IOException {
    Listener listener = network.bind(Address.parse("127.0.0.1:0"));
    standIn(() -> listener.accept(new Deaf()));
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), listener.address().port())) {
      byte[] greeting = FrameDecoder.greeting();
      assertThat(socket.getInputStream().readNBytes(greeting.length)).isEqualTo(greeting);
    }
  }

  @Test
  void whatItThrowsEndsTheLoop() throws InterruptedException {
    var broken = new IllegalStateException("broken");
    standIn(() -> {
      throw broken;
    });
    assertThat(failures.take()).isSameAs(broken);
    var ran = new AtomicBoolean();
    network.executeOrStandIn(() -> ran.set(true));
    assertThat(ran).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsOfManyThreadsRunOneAtATimeAndNoneIsForgotten(boolean polls) {
    if (polls) {
      network.execute(network::allowPolling);
    }
    IntStream.range(0, 4)
        .mapToObj(_ -> CompletableFuture.runAsync(this::countUp, job -> new Thread(job).start()))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(CompletableFuture.supplyAsync(() -> count, network).join()).isEqualTo(4 * 20_000);
  }

  private void countUp() {
    var done = new Semaphore(0);
    for (int i = 0; i < 20_000; i++) {
      Runnable job =
          () -> {
            assertThat(network.onLoopThread()).isTrue();
            count++;
            network.execute(done::release);
          };
      if (i % 3 == 0) {
        network.execute(job);
      } else {
        network.executeOrStandIn(job);
      }
      done.acquireUninterruptibly();
    }
  }

  /** Runs a job on this thread, as soon as it finds the loop asleep. */
  private void standIn(Runnable job) {
    Thread caller = Thread.currentThread();
    boolean stoodIn = false;
    while (!stoodIn) {
      var here = new CompletableFuture<Boolean>();
      network.executeOrStandIn(() -> {
        here.complete(Thread.currentThread().equals(caller));
        if (here.join()) {
          job.run();
        }
      });
      stoodIn = here.join();
    }
  }

  private static final class Deaf implements Network.Receiver {
    @Override
    public void frame(Network.Connection from, ByteBuffer frame) {}

    @Override
    public void closed(Network.Connection connection, String reason) {}
  }
}
