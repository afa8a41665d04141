package blackboard.program.budget;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each case has a process of its own, whose heap it fills. */
@Timeout(120)
class RetrialTest {
  private static final int CHUNK_BYTES = 8000;
  private static volatile Object litter = "";

  @Test
  void aPieceThatOnlyLittersEndsWellThoughOthersFillTheHeap() throws Exception {
    assertThat(outcomes("litter")).containsExactly("done");
  }

  @Test
  void piecesThatFitOnlyOneAtATimeAllEndWell() throws Exception {
    assertThat(outcomes("crowd")).hasSize(12).containsOnly("done");
  }

  @Test
  void hoardersFailAndAnHonestPieceAmongThemDoesNot() throws Exception {
    List<String> outcomes = outcomes("mixed");
    assertThat(outcomes.getFirst()).isEqualTo("done");
    assertThat(outcomes.subList(1, 5)).allMatch(outcome -> outcome.startsWith("stopped"));
  }

  @Test
  void aHoarderStopsBeforeTheHeapRunsOutThoughTheWatchdogNeverLooks() throws Exception {
    assertThat(outcomes("unwatched")).containsExactly("stopped: the node's memory ran out");
  }

  @Test
  void requestsThatCouldNeverFitFailNoOtherPiece() throws Exception {
    assertThat(outcomes("impossible")).containsExactly("done");
  }

  @Test
  void theWatchdogDozesAndStillStopsAHoarder() throws Exception {
    assertThat(outcomes("dozing")).singleElement().asString().startsWith("stopped");
  }

  private static List<String> outcomes(String name) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx300m",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                RetrialTest.class.getName(),
                name)
            .redirectErrorStream(true)
            .start();
    try {
      return new String(process.getInputStream().readAllBytes(), UTF_8).lines().toList();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] args) {
    Budget.keepReserve();
    Reserve.renew();
    if (!args[0].equals("unwatched")) {
      Watchdog.watch(new ProgramLoader(Map.of(), false));
    }
    List<CompletableFuture<String>> pieces = new ArrayList<>();
    switch (args[0]) {
      case "litter" -> litterBesideGrowth(pieces);
      case "crowd" -> IntStream.range(0, 12).forEach(_ -> pieces.add(start(() -> hold(8))));
      case "mixed" -> {
        pieces.add(start(() -> hold(8)));
        IntStream.range(0, 4).forEach(_ -> pieces.add(start(() -> hold(0.5))));
      }
      case "dozing" -> {
        awaitDoze();
        pieces.add(start(() -> hold(0.5)));
      }
      case "impossible" -> runBesideImpossibleRequests(pieces);
      default -> pieces.add(start(() -> hold(0.5)));
    }
    pieces.forEach(piece -> System.out.println(piece.join()));
  }

  private static void awaitDoze() {
    int before;
    do {
      before = Budget.pulse();
      LockSupport.parkNanos(1_000_000_000);
    } while (Budget.pulse() - before > 3);
  }

  private static void litterBesideGrowth(List<CompletableFuture<String>> pieces) {
    var grown = new CountDownLatch(1);
    pieces.add(
        start(() -> {
          while (grown.getCount() > 0) {
            litter = chunk();
            LockSupport.parkNanos(10_000);
          }
          for (long bytes = 0; bytes < 2 * HeapGauge.BYTES; bytes += CHUNK_BYTES) {
            litter = chunk();
          }
          return "done";
        }));
    LockSupport.parkNanos(500_000_000);
    List<byte[]> rows = new ArrayList<>();
    while (rows.size() < HeapGauge.BYTES / 2 / CHUNK_BYTES) {
      rows.add(new byte[CHUNK_BYTES]);
    }
    grown.countDown();
    pieces.getFirst().join();
    litter = rows;
  }

  /** Each of its first three runs meets another thread's failed request. */
  private static void runBesideImpossibleRequests(List<CompletableFuture<String>> pieces) {
    var runs = new AtomicInteger();
    pieces.add(
        start(() -> {
          if (runs.incrementAndGet() <= 3) {
            Reserve.renew();
            var _ =
                CompletableFuture.runAsync(() -> litter = new long[1 << 30])
                    .exceptionally(_ -> null)
                    .join();
          }
          litter = chunk();
          return "done";
        }));
  }

  /** Holds the heap divided by so much, for a while. */
  private static String hold(double divisor) {
    List<byte[]> held = new ArrayList<>();
    while (held.size() < HeapGauge.BYTES / divisor / CHUNK_BYTES) {
      held.add(chunk());
    }
    for (int i = 0; i < 100; i++) {
      LockSupport.parkNanos(2_000_000);
      Budget.check();
    }
    return held.isEmpty() ? "" : "done";
  }

  /** As a rewritten program makes it. */
  private static byte[] chunk() {
    Budget.check();
    return new byte[Checks.length(CHUNK_BYTES, 1)];
  }

  private static CompletableFuture<String> start(Supplier<String> piece) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return Budget.current().run(piece);
          } catch (Budget.Exceeded e) {
            return "stopped: " + e.getMessage();
          }
        },
        job -> Thread.ofPlatform().daemon().start(job));
  }
}
