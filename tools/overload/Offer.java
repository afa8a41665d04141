import blackboard.client.AsyncSpace;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The driver of run.sh. Its arguments are CLUSTER CAPACITY TIMES,... BURST_SECONDS REST_SECONDS. */
public class Offer {
  record Job(long id, long key, int hops) {}

  record Counter(long key, long count) {}

  record Receipt(long id) {}

  static final int TASKS_PER_JOB = 50;
  static final double TICK_SECONDS = 0.05;
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A job that is followed to its end. One that fails is infinitely slow. */
  record Probe(double began, CompletableFuture<Double> seconds) {
    double took() {
      return seconds.exceptionally(_ -> Double.POSITIVE_INFINITY).getNow(Double.POSITIVE_INFINITY);
    }
  }

  /** What became of the writes that were offered in one stretch of time. */
  static class Phase {
    final double times;
    final double began = now();
    final LongAdder savedJobs = new LongAdder();
    final LongAdder partlySaved = new LongAdder();
    final Queue<Double> refusals = new ConcurrentLinkedQueue<>();
    final List<Probe> heavy = new ArrayList<>();
    final List<Probe> quiet = new ArrayList<>();
    double seconds;

    Phase(double times) {
      this.times = times;
    }
  }

  final AsyncSpace load;
  final Space heavy;
  final Space quiet;

  Offer(String cluster) {
    load = Blackboard.connect(cluster).space("heavy").within(TIMEOUT).async();
    heavy = Blackboard.connect(cluster).space("heavy");
    quiet = Blackboard.connect(cluster).space("quiet");
  }

  public static void main(String[] args) throws InterruptedException {
    var offer = new Offer(args[0]);
    long measured = offer.measureCapacity(4, 8, 8, 16, 32);
    long capacity = Long.parseLong(args[1]) > 0 ? Long.parseLong(args[1]) : measured;
    IO.println("Carried %,d jobs a second in a closed loop; offers are times %,d.".formatted(measured, capacity));
    int rest = Integer.parseInt(args[4]);
    var phases = new ArrayList<>(List.of(offer.offer(0.5, capacity, rest)));
    for (String times : args[2].split(",")) {
      phases.add(offer.offer(Double.parseDouble(times), capacity, Integer.parseInt(args[3])));
      phases.add(offer.offer(0.5, capacity, rest));
    }
    // By now the nodes' code is compiled, which takes a minute on so few cores.
    long peak = Math.max(measured, offer.measureCapacity(8, 16, 32));
    IO.println("At the end it carried %,d, which counts as its peak.".formatted(peak));
    double usual = quantile(phases.getFirst().heavy.stream().map(Probe::took), 0.95);
    IO.println(
        "times  saved/s  of peak  partly  refused  in ms: p50   p95  job s: p50   p95  usual after"
            + "  quiet ms: p50   p99  lost");
    phases.forEach(phase -> IO.println(row(phase, peak, usual)));
    System.exit(0);
  }

  /** The best rate of a closed loop, in which a batch begins as another ends. It also warms up. */
  long measureCapacity(int... widths) throws InterruptedException {
    int batch = 4000;
    double best = 0;
    for (int width : widths) {
      var open = new Semaphore(width);
      long jobs = 0;
      double began = now();
      for (; now() < began + 7; jobs += batch) {
        open.acquire();
        heavy.async().write(jobs(batch));
        probe(heavy, TASKS_PER_JOB).seconds().whenComplete((_, _) -> open.release());
        probe(quiet, 3);
      }
      heavy.await(Duration.ofMinutes(1));
      best = Math.max(best, jobs / (now() - began));
    }
    return (long) best;
  }

  /** In an open loop: no write waits for an earlier one. */
  Phase offer(double times, long capacity, int seconds) throws InterruptedException {
    var phase = new Phase(times);
    int count = (int) (times * capacity * TICK_SECONDS);
    for (int tick = 0; tick * TICK_SECONDS < seconds; tick++) {
      Thread.sleep((long) Math.max(0, (phase.began + tick * TICK_SECONDS - now()) * 1000));
      List<Job> jobs = jobs(count);
      double began = now();
      load.write(jobs)
          .whenComplete((_, failure) -> {
            if (failure == null) {
              phase.savedJobs.add(count);
            } else if (failure instanceof BlackboardException.Refused
                || failure.getCause() instanceof BlackboardException.Refused) {
              phase.refusals.add(now() - began);
            } else {
              phase.partlySaved.increment();
            }
          });
      if (tick % 2 == 0) phase.quiet.add(probe(quiet, 3));
      if (tick % 10 == 0) phase.heavy.add(probe(heavy, TASKS_PER_JOB));
    }
    phase.seconds = now() - phase.began;
    return phase;
  }

  static List<Job> jobs(int count) {
    return Stream.generate(() -> job(0, TASKS_PER_JOB)).limit(count).toList();
  }

  static Job job(long id, int tasks) {
    return new Job(id, ThreadLocalRandom.current().nextInt(100_003), tasks - 1);
  }

  static Probe probe(Space space, int tasks) {
    long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    Match<Receipt> receipt = Match.of(Receipt.class).where(Receipt::id, id);
    double began = now();
    return new Probe(
        began,
        space
            .async()
            .write(job(id, tasks))
            .thenCompose(_ -> space.async().read(receipt, Duration.ofMinutes(9)))
            .thenApply(_ -> now() - began));
  }

  static String row(Phase phase, long peak, double usualSeconds) {
    double rate = phase.savedJobs.sum() / phase.seconds;
    // From then on, every job that was begun took under twice the usual time.
    double usualAfter =
        phase.heavy.stream()
            .filter(it -> it.took() > 2 * usualSeconds)
            .mapToDouble(it -> it.began() - phase.began)
            .max()
            .orElse(0);
    return "%5.1f %8.0f %7.0f%% %7d %8d %11.0f %5.0f %11.2f %5.2f %12s %14.0f %5.0f %5d"
        .formatted(
            phase.times,
            rate,
            100 * rate / peak,
            phase.partlySaved.sum(),
            phase.refusals.size(),
            1000 * quantile(phase.refusals.stream(), 0.5),
            1000 * quantile(phase.refusals.stream(), 0.95),
            quantile(phase.heavy.stream().map(Probe::took), 0.5),
            quantile(phase.heavy.stream().map(Probe::took), 0.95),
            phase.times < 1 ? "%.1f s".formatted(usualAfter) : "",
            1000 * quantile(phase.quiet.stream().map(Probe::took), 0.5),
            1000 * quantile(phase.quiet.stream().map(Probe::took), 0.99),
            phase.quiet.stream().filter(it -> Double.isInfinite(it.took())).count());
  }

  static double quantile(Stream<Double> values, double share) {
    List<Double> sorted = values.sorted().toList();
    return sorted.isEmpty() ? 0 : sorted.get((int) (share * (sorted.size() - 1)));
  }

  static double now() {
    return System.nanoTime() / 1e9;
  }
}
