package blackboard.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class HeapBudgetTest {
  private static final List<byte[]> HOARD = new ArrayList<>();

  /** Fills the heap for a use that charges far less, and then ends that use. */
  public static void main(String[] args) {
    Account memory = Account.forHeap(Runtime.getRuntime().maxMemory());
    var budget = new HeapBudget(Runnable::run, memory);
    try (Charge charge = memory.open(Use.valueOf(args[0]))) {
      charge.set(1 << 20);
      HOARD.add(new byte[(int) memory.limitBytes() + (4 << 20)]);
      System.out.println("full during: " + budget.full().isPresent());
      HOARD.clear();
    }
    System.out.println("full after: " + budget.full().isPresent());
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLIES", "QUERIES", "ENTRIES"})
  void aVerdictEndsWithTheUseThatFilledTheHeap(Use use) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-Xmn8m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                HeapBudgetTest.class.getName(),
                use.name())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("full during: true", "full after: false");
    assertThat(process.waitFor()).isZero();
  }
}
