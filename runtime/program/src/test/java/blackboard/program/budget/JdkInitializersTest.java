package blackboard.program.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.text.Normalizer;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JdkInitializersTest {
  private static final List<Supplier<Object>> CALLS =
      List.of(
          () -> Duration.parse("PT1S"),
          () -> LocalDate.parse("2020-02-29").plusYears(1),
          () -> new BigDecimal("2").sqrt(MathContext.DECIMAL64),
          () -> Normalizer.normalize("\u00e9", Normalizer.Form.NFD),
          () -> "\u4e2d\u0130".toLowerCase(Locale.ROOT),
          () -> IntStream.range(0, 3).boxed().collect(Collectors.toSet()));

  /** Makes each call less and less deep in the stack, in a process that has made none before. */
  public static void main(String[] args) throws InterruptedException {
    Thread.ofPlatform()
        .stackSize(256 << 10)
        .uncaughtExceptionHandler((_, failure) -> {
          System.out.println(failure);
          System.exit(1);
        })
        .start(() -> CALLS.forEach(JdkInitializersTest::callAtEachDepth))
        .join();
  }

  private static void callAtEachDepth(Supplier<Object> call) {
    for (int depth = 8000; depth >= 0; depth -= 10) {
      int frames = depth;
      try {
        var _ = Budget.current().run(() -> descend(frames, call));
        return;
      } catch (StackOverflowError | InternalError | BootstrapMethodError _) {
        // A task would be parked, and the next one is less deep.
      }
    }
    throw new IllegalStateException("no call succeeded");
  }

  private static Object descend(int frames, Supplier<Object> call) {
    return frames == 0 ? call.get() : descend(frames - 1, call);
  }

  @Test
  void overflowsJustBesideTheFirstUseOfAClassBreakNothing() throws Exception {
    Process calling =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx300m",
                "-Xint",
                "-cp",
                System.getProperty("java.class.path"),
                JdkInitializersTest.class.getName())
            .redirectErrorStream(true)
            .start();
    try (var output = calling.inputReader()) {
      assertThat(output.lines()).isEmpty();
    }
    assertThat(calling.waitFor()).isZero();
  }
}
