package blackboard.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FatalTest {
  private static volatile Object[] hoard = {};
  private static volatile boolean waiting;
  private static volatile boolean full;

  /** A thread fails while the heap is full, which it is for a moment only. */
  public static void main(String[] args) {
    Fatal.arm("test");
    var failure = new IllegalStateException("the cause");
    Object[] empty = hoard;
    Thread.ofPlatform()
        .start(() -> {
          while (!full) {
            LockSupport.parkNanos(1_000_000);
            waiting = true;
          }
          LockSupport.parkNanos(200_000_000);
          hoard = empty;
        });
    while (!waiting) LockSupport.parkNanos(1_000_000);
    for (int size = 1 << 20; size > 0; ) {
      try {
        hoard = new Object[] {hoard, new byte[size]};
      } catch (OutOfMemoryError _) {
        size /= 2;
      }
    }
    full = true;
    throw failure;
  }

  @Test
  void aProcessThatFailsInAFullHeapStillLogsItsTrace() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                FatalTest.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("thread main failed", "the cause", "at blackboard.net.FatalTest.main");
    assertThat(process.waitFor()).isEqualTo(1);
  }
}
