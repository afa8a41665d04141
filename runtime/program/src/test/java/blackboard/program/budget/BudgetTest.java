package blackboard.program.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.program.Lines;
import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.Sources;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BudgetTest {
  private static final String MEMBERS =
      """
      static long f(int n) { try { return n == 0 ? 1 : f(n - 1) + f(n - 1); } finally { n++; } }
      static long twice(long x) { return 2 * x; }
      static boolean isEven(long x) { return x % 2 == 0; }
      static class Ring implements Iterator<Ring> {
        public boolean hasNext() { return true; }
        public Ring next() { return this; }
      }
      static final String TEXT = "1,".repeat(60), REGEX = "(.*,){20}P";
      """;

  @TempDir Path folder;

  @Test
  void aVirtualThreadThatHasEndedHoldsNothing() throws InterruptedException {
    WeakReference<?> input = usedOnAVirtualThread(new Object());
    for (int tries = 0; tries < 100 && !input.refersTo(null); tries++) {
      System.gc();
      Thread.sleep(10);
    }
    assertThat(input.refersTo(null)).isTrue();
  }

  @Test
  void threadsThatHaveEndedAreSoonForgotten() throws InterruptedException {
    int fewest = Integer.MAX_VALUE;
    int most = 0;
    for (int i = 0; i < 600; i++) {
      usedOnAVirtualThread(i);
      fewest = Math.min(fewest, Watchdog.threadCount());
      most = i < 300 ? 0 : Math.max(most, Watchdog.threadCount());
    }
    assertThat(most).isLessThan(2 * fewest + 32);
  }

  private static WeakReference<?> usedOnAVirtualThread(Object input) throws InterruptedException {
    Thread.startVirtualThread(() -> assertThat(Budget.current()).isNotSameAs(input)).join();
    return new WeakReference<>(input);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "while (true) {}",
        "do { continue; } while (j.id() > 0);",
        "f(200);",
        "Stream.iterate(0, x -> x).forEach(x -> {});",
        "try { while (j.id() > 0) {} } catch (Throwable t) { return; }",
        "try { while (j.id() > 0) {} } finally { return; }",
        "LongStream.iterate(0, P::isEven, P::twice).count();",
        "Stream.iterate(new Ring(), Ring::next).forEach(Objects::requireNonNull);",
        "new Ring().forEachRemaining(Objects::requireNonNull);",
        "LongStream.range(0, Long.MAX_VALUE).map(Math::abs).sum();",
        "Stream.generate(Object::new).forEach(Objects::requireNonNull);",
        "LongStream.rangeClosed(Long.MIN_VALUE, Long.MAX_VALUE).anyMatch(Set.of(0L)::contains);",
        "BiFunction<Long, Long, LongStream> f = LongStream::range; f.apply(0L, Long.MAX_VALUE).sum();",
        "Stream.generate(j.id() > 0 ? Object::new : () -> 1).forEach(Objects::requireNonNull);",
        "IntStream.generate(() -> 1).sum();",
        "new Random(1).doubles().sum();",
        "TEXT.matches(REGEX);",
        "Stream.of(REGEX).anyMatch(TEXT::matches);",
        "TEXT.split(REGEX);",
        "TEXT.replaceAll(REGEX, TEXT);",
        "java.util.regex.Pattern.matches(REGEX, TEXT);",
        "java.util.regex.Pattern.compile(REGEX).matcher(REGEX).reset(TEXT).find();",
        "java.util.regex.Pattern.compile(REGEX).asPredicate().test(TEXT);",
        "java.math.BigInteger.valueOf(3).pow(1_000_000_000);",
        "new java.math.BigDecimal(1.5).pow(400_000_000);",
      })
  void aTaskCannotOutlastOrSwallowItsBudget(String body) {
    Schema schema = Programs.load(Sources.rule(folder, MEMBERS, "", body), null);
    var loader = (ProgramLoader) schema.types().getFirst().recordClass().getClassLoader();
    Budget budget = Budget.current();
    budget.begin();
    long piece = budget.running();
    // What the watchdog does after five seconds.
    CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
        .execute(() -> {
          budget.stop(new StopReason(piece, "time is up", System.nanoTime(), null));
          loader.setChecking(true);
        });
    assertThatThrownBy(() -> Sources.run(schema))
        .isInstanceOf(Budget.Exceeded.class)
        .hasMessage("time is up");
    budget.end();
  }

  @Test
  @Timeout(60)
  void thePulseBeatsOnceAProgramIsLoaded() throws InterruptedException {
    Programs.load(Sources.rule(folder, MEMBERS, "", ""), null);
    int before = Budget.pulse();
    while (Budget.pulse() - before < 2) {
      Thread.sleep(5);
    }
    assertThat(Budget.pulse()).isGreaterThan(before);
  }

  @Test
  void aVirtualThreadIsNotChargedForWaiting() throws Exception {
    Programs.load(Sources.rule(folder, "", "", ""), null);
    var wasStopped =
        new FutureTask<>(() -> {
          Budget.current().begin();
          try {
            Thread.sleep(Budget.CPU_MILLIS + 1000);
            return Budget.current().isStopped();
          } finally {
            Budget.current().end();
          }
        });
    Thread.startVirtualThread(wasStopped);
    assertThat(wasStopped.get()).isFalse();
  }

  @Test
  void aCompiledLoopIsStoppedByProcessorTimeAndTheNextTaskRuns() {
    String spin =
        "int[] a = new int[64]; while (a[0] == 0) { for (int i = 1; i < 64; i++) a[i] += i; }";
    Schema looping = Programs.load(Sources.rule(folder, "", "", spin), null);
    assertThatThrownBy(() -> Sources.run(looping))
        .isInstanceOf(Budget.Exceeded.class)
        .hasMessageContaining("processor time")
        .satisfies(e -> assertThat(Lines.of(e)).isEqualTo("P.java:4"));
    var loader = (ProgramLoader) looping.program().getClass().getClassLoader();
    Budget.current().begin();
    try {
      // A sound piece that is long must not be slowed until it is stopped too.
      while (loader.isChecking()) Budget.check();
    } finally {
      Budget.current().end();
    }
  }

  @Test
  void endlessRecursionAndHugeArraysCannotBeCaught() {
    Schema deep =
        Programs.load(
            Sources.rule(
                folder,
                "static void g() { try { g(); } catch (Throwable t) { g(); } }",
                "",
                "g();"),
            null);
    assertThatThrownBy(() -> Sources.run(deep)).isInstanceOf(StackOverflowError.class);
    Schema huge =
        Programs.load(
            Sources.rule(folder, "", "", "var a = new long[Integer.MAX_VALUE - 9];"), null);
    assertThatThrownBy(() -> Sources.run(huge))
        .isInstanceOf(Budget.Exceeded.class)
        .hasMessageContaining("too much memory");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var grid = new long[100_000][100_000];",
        "var rows = new byte[100_000][100_000][];",
        "var empty = new byte[100_000][100_000][0];",
        "\"0123456789\".repeat(Integer.MAX_VALUE);"
      })
  void whatOneStepWouldAllocateIsCheckedFirst(String body) {
    Schema schema = Programs.load(Sources.rule(folder, "", "", body), null);
    assertThatThrownBy(() -> Sources.run(schema))
        .isInstanceOf(Budget.Exceeded.class)
        .hasMessageContaining("too much memory");
  }

  @Test
  void defineAndInitializersHaveABudgetToo() {
    byte[] inDefine = Sources.rule(folder, "", "for (long i = 0; i >= 0; i |= 1) {}", "");
    assertThatThrownBy(() -> Programs.load(inDefine, null))
        .hasMessageStartingWith("P.java:4: the program failed to start: it ran for more");
    byte[] inInitializer =
        Sources.rule(
            folder,
            "static class T { static int x; static { while (x == 0) {} } }",
            "",
            "int y = T.x;");
    assertThatThrownBy(() -> Programs.load(inInitializer, null))
        .hasMessageStartingWith("P.java:2: the program failed to start: it ran for more");
  }
}
