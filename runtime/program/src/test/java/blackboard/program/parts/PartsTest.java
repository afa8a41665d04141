package blackboard.program.parts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.api.Part;
import blackboard.program.Programs;
import blackboard.program.Sources;
import blackboard.program.budget.Budget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartsTest {
  private static final String MEMBERS =
      """
      static class Counter { int n; }
      static class Heir extends Counter {}
      record Box(Object it) {}
      static Part with(Object... held) { return () -> held.clone(); }
      static void check(boolean holds) { if (!holds) throw new IllegalStateException("wrong"); }
      """;

  private static final String SETUP =
      "int[] a = new int[2], b = new int[2]; var c = new Counter(); var view = ReadOnlyInts.of(a);";

  @TempDir Path folder;

  /** Its helper is done before the task's own thread takes a part, and so takes them all. */
  private static final class EagerCrew implements Crew, Out {
    final List<Boolean> helped = new ArrayList<>();
    int idle = 1;
    boolean isNeeded;

    @Override
    public int idle() {
      return idle;
    }

    @Override
    public void offer(Runnable help) {
      CompletableFuture.runAsync(help, job -> Thread.ofPlatform().start(job)).join();
    }

    @Override
    public boolean isNeededElsewhere() {
      return isNeeded;
    }

    @Override
    public void inParts(List<? extends Part> parts) {
      helped.add(true);
      if (!Parts.runWithHelp(parts, this)) {
        helped.set(helped.size() - 1, false);
        Out.super.inParts(parts);
      }
    }

    @Override
    public <B> void emit(Bag<?, B> bag, B tuple) {}

    @Override
    public int stage() {
      return 0;
    }

    @Override
    public long run() {
      return 0;
    }

    @Override
    public boolean joint() {
      return true;
    }
  }

  private final EagerCrew crew = new EagerCrew();

  private void run(String body) {
    Sources.runWith(Programs.load(Sources.rule(folder, MEMBERS, "", SETUP + body), null), crew);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "with(a, c), with(b, new Counter())",
        "with(view), with(ReadOnlyInts.of(a), b)",
        "with(a, view), with(b)",
        "with(j, \"x\", 1L, java.time.DayOfWeek.MONDAY), with(j, \"x\", 1L)",
      })
  void partsThatShareNothingChangeableAreHelped(String parts) {
    run("out.inParts(List.of(%s));".formatted(parts));
    assertThat(crew.helped).containsExactly(true);
  }

  @Test
  void partsThatCouldAffectEachOtherAreNot() {
    List<String> cases =
        List.of(
            "with(a), with(a)",
            "with(a), with(view)",
            "with(view), with(a)",
            "with(a, view), with(view)",
            "with(c), with(new Box(List.of(c)))",
            "with(box), with(box)",
            "with(heir), with(heir)",
            "with(new ArrayList<>()), with(b)",
            "with(out), with(b)",
            "with(Arrays.asList(a)), with(a)",
            "same, same",
            "() -> c.n++, () -> c.n++");
    var body =
        new StringBuilder(
            "var box = new Box(List.of(new Box(a))); var heir = new Heir(); Part same = with(b);");
    cases.forEach(parts -> body.append("out.inParts(List.<Part>of(%s));".formatted(parts)));
    run(body.toString());
    assertThat(crew.helped).hasSameSizeAs(cases).containsOnly(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"helped", "alone", "called away"})
  void allPartsRunAndTheFirstFailureIsThrown(String how) {
    crew.idle = how.equals("alone") ? 0 : 1;
    crew.isNeeded = how.equals("called away");
    run(
        """
        try {
          out.inParts(List.<Part>of(
              () -> a[0]++, () -> check(false), () -> { c.n++; c.n /= 0; }, () -> b[0]++));
          a[0] = -1;
        } catch (IllegalStateException first) {
          a[1] = 1;
        }
        check(a[0] == 1 && a[1] == 1 && c.n == 1 && b[0] == 1);
        """);
    assertThat(crew.helped).containsExactly(crew.idle > 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out.inParts(List.<Part>of(() -> { while (a[0] == 0) {} }, () -> {}));",
        "while (true) out.inParts(List.<Part>of(() -> { for (long i = 0; i < 1 << 27; i++) a[0] = a[0] * 3 + 1; }, () -> {}));"
      })
  void aTaskPaysForItsHelpersTime(String body) {
    assertThatThrownBy(() -> run("try { %s } catch (Throwable t) {}".formatted(body)))
        .isInstanceOf(Budget.Exceeded.class)
        .hasMessageContaining("processor time");
    assertThat(crew.helped).containsOnly(true);
  }

  @Test
  void aPartThatHoardsIsStoppedAndItsTaskIsTriedAgain() {
    String hoard = "Object[] all = {}; while (true) all = new Object[] {all, new long[1 << 14]};";
    assertThatThrownBy(
            () -> run("out.inParts(List.<Part>of(() -> { %s }, () -> {}));".formatted(hoard)))
        .isInstanceOf(Budget.Exceeded.class)
        .hasMessageContaining("memory")
        .matches(failure -> Budget.current().retrial(failure) != null);
    assertThat(crew.helped).containsExactly(true);
  }
}
