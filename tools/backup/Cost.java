import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.program.ProgramJar;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Measures a follower's lag, and what it costs a bank, at 5,000 transfers a second and flat out.
 * Rounds without a follower and with one take turns. From the top of a checkout:
 *
 * <pre>
 * java -cp 'target/builds/current/lib/blackboard/*' tools/backup/Cost.java CLUSTER TARGET ACCOUNTS ROUNDS
 * </pre>
 */
public class Cost {
  public record Account(long id, long balance) {}

  public record Transfer(long id, long from, long to, long amount) {}

  public record Receipt(long id, boolean paid) {}

  private static final int RATE = 5000;
  private static final int CLIENTS = 25;

  private static final int STEADY_SECONDS = Integer.getInteger("steady", 45);

  private static final int FLAT_OUT_SECONDS = 10;

  private final AtomicLong nextId = new AtomicLong();
  private final List<Long> lagsMillis = new CopyOnWriteArrayList<>();
  private final List<ProcessHandle> nodes = new ArrayList<>();
  private Space bank;
  private long accounts;

  void main(String[] args) throws Exception {
    accounts = Long.parseLong(args[2]);
    try (var files = Files.newDirectoryStream(Path.of(args[0]), "*.pid");
        var cluster = Blackboard.connect(args[0])) {
      for (Path file : files) {
        nodes.add(ProcessHandle.of(Long.parseLong(Files.readString(file).strip())).orElseThrow());
      }
      cluster.deploy("cost", ProgramJar.read(Path.of("examples/Bank.java")), Deployment.DEFAULT);
      bank = cluster.space("cost");
      fill();
      send("warm-up", 15, 1000, 0, Optional.empty());
      IO.println("MB: " + bank.stats().stream().mapToLong(it -> it.sizeBytes()).sum() / 1_000_000);
      for (int round = 0; round < Integer.parseInt(args[3]); round++) {
        sendBoth("alone", Optional.empty());
        Process follower = follow(args[0], args[1]);
        try {
          sendBoth("followed", Optional.of(follower.toHandle()));
        } finally {
          follower.destroyForcibly().waitFor();
        }
      }
    }
  }

  private void fill() {
    var next = new AtomicLong();
    inParallel(
        8,
        () -> {
          for (long at; (at = next.getAndAdd(50_000)) < accounts; ) {
            var ids = LongStream.range(at, Math.min(accounts, at + 50_000));
            bank.write(ids.mapToObj(id -> new Account(id, 1_000_000)).toList());
          }
        });
  }

  /** Returns once it has saved the whole space. */
  private Process follow(String cluster, String target) throws IOException {
    long start = System.nanoTime();
    Process follower =
        new ProcessBuilder("./blackboard", "backup", "--cluster", cluster, "--space", "cost", "--follow", target)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    var lines = follower.inputReader();
    String first = lines.readLine();
    IO.println("after %.1f s: %s".formatted((System.nanoTime() - start) / 1e9, first));
    Thread.startVirtualThread(() -> {
      try {
        // The second line's lag is the time that the first took.
        lines.lines().skip(1).forEach(it -> lagsMillis.add(JsonMapper.shared().readTree(it).get("lagMillis").asLong()));
      } catch (UncheckedIOException _) {
        // The follower has been killed.
      }
    });
    return follower;
  }

  private void sendBoth(String name, Optional<ProcessHandle> follower) {
    send(name + ", steady", STEADY_SECONDS, 50, 1_000_000_000L * 50 * CLIENTS / RATE, follower);
    send(name + ", flat out", FLAT_OUT_SECONDS, 1000, 0, follower);
  }

  /** Each client writes a batch, and waits for its last receipt and for its next turn. */
  private void send(String name, int seconds, int batch, long gapNanos, Optional<ProcessHandle> follower) {
    List<Long> waitsMicros = new CopyOnWriteArrayList<>();
    lagsMillis.clear();
    long firstId = nextId.get();
    double nodesBefore = cpuSeconds(nodes);
    double followerBefore = cpuSeconds(follower.stream().toList());
    long start = System.nanoTime();
    inParallel(
        CLIENTS,
        () -> {
          long due = start + ThreadLocalRandom.current().nextLong(gapNanos + 1);
          for (; System.nanoTime() - start < seconds * 1e9; due += gapNanos) {
            LockSupport.parkNanos(due - System.nanoTime());
            long sent = System.nanoTime();
            long first = nextId.getAndAdd(batch);
            bank.write(LongStream.range(first, first + batch).mapToObj(this::draw).toList());
            bank.read(Match.of(Receipt.class).where(Receipt::id, first + batch - 1), Duration.ofMinutes(1)).orElseThrow();
            waitsMicros.add((System.nanoTime() - sent) / 1000);
          }
        });
    double elapsed = (System.nanoTime() - start) / 1e9;
    IO.println(
        "%-19s %,8.0f a second; waits %s us; cores: nodes %.2f, follower %.2f; lags %s ms"
            .formatted(
                name,
                (nextId.get() - firstId) / elapsed,
                spread(waitsMicros),
                (cpuSeconds(nodes) - nodesBefore) / elapsed,
                (cpuSeconds(follower.stream().toList()) - followerBefore) / elapsed,
                spread(lagsMillis)));
  }

  /** The cube makes a few accounts far busier than the rest. */
  private Transfer draw(long id) {
    var random = ThreadLocalRandom.current();
    long from = random.nextLong(accounts);
    long to = (long) (accounts * Math.pow(random.nextDouble(), 3));
    return new Transfer(id, from, to == from ? (to + 1) % accounts : to, 1);
  }

  /** The median, the 99th percentile and the most. */
  private static List<Long> spread(List<Long> values) {
    List<Long> sorted = values.stream().sorted().toList();
    int count = sorted.size();
    return count == 0 ? sorted : List.of(sorted.get(count / 2), sorted.get(count * 99 / 100), sorted.getLast());
  }

  private static double cpuSeconds(List<ProcessHandle> processes) {
    return processes.stream().mapToLong(it -> it.info().totalCpuDuration().orElseThrow().toMillis()).sum() / 1e3;
  }

  private static void inParallel(int threads, Runnable work) {
    try (var pool = Executors.newFixedThreadPool(threads)) {
      LongStream.range(0, threads)
          .mapToObj(_ -> CompletableFuture.runAsync(work, pool))
          .toList()
          .forEach(it -> it.join());
    }
  }
}
