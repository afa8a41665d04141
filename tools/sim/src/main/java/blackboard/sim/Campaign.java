package blackboard.sim;

import blackboard.check.Verdict;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds, several at a time, and adds up what they reached. */
final class Campaign {
  /** How one seed went. The fingerprint is the same whenever it is run on the same code. */
  record Outcome(
      long seed, Focus focus, Optional<String> failure, long fingerprint, Coverage coverage) {
    String report() {
      return "seed %d failed; replay it with: sim/run --seed %d%s\n%s"
          .formatted(
              seed, seed, focus == Focus.NONE ? "" : " --focus " + focus, failure.orElse(""));
    }
  }

  private final Coverage totals = new Coverage();
  private final Coverage seedsReaching = new Coverage();
  private final SortedMap<Long, Outcome> failures = new TreeMap<>();
  private long seedCount;

  static Outcome runSeed(long seed, Focus focus, Consumer<String> log) {
    Simulation simulation = Simulation.of(seed, focus, log);
    Optional<String> failure;
    try {
      Verdict verdict = simulation.run();
      failure = verdict.passed() ? Optional.empty() : Optional.of(verdict.toString());
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      StringWriter trace = new StringWriter();
      e.printStackTrace(new PrintWriter(trace));
      failure = Optional.of(trace.toString());
    }
    World world = simulation.world;
    world.coverage().add("simulated seconds", world.timeline().nanos() / Timeline.SECONDS);
    world.coverage().add("simulated events", world.timeline().eventCount());
    return new Outcome(seed, focus, failure, world.timeline().fingerprint(), world.coverage());
  }

  /** Stops early once {@code mostFailures} seeds have failed. */
  static Campaign run(
      long first, long count, Focus focus, int threads, int mostFailures, Consumer<Outcome> each) {
    Campaign campaign = new Campaign();
    AtomicLong next = new AtomicLong(first);
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(() -> {
          while (campaign.failures().size() < mostFailures) {
            long seed = next.getAndIncrement();
            if (seed >= first + count) {
              return;
            }
            campaign.add(runSeed(seed, focus, _ -> {}), each);
          }
        });
      }
    }
    return campaign;
  }

  private synchronized void add(Outcome outcome, Consumer<Outcome> each) {
    seedCount++;
    outcome
        .coverage
        .counts()
        .forEach((what, times) -> {
          totals.add(what, times);
          seedsReaching.count(what);
        });
    if (outcome.failure.isPresent()) {
      failures.put(outcome.seed, outcome);
    }
    each.accept(outcome);
  }

  synchronized List<Outcome> failures() {
    return new ArrayList<>(failures.values());
  }

  synchronized long seedCount() {
    return seedCount;
  }

  synchronized long timesReached(String what) {
    return totals.of(what);
  }

  synchronized String coverageTable() {
    StringBuilder table = new StringBuilder("%15s %9s\n".formatted("times", "seeds"));
    totals
        .counts()
        .forEach((what, times) -> {
          if (!what.startsWith(FeaturePairs.PREFIX)) {
            table.append("%,15d %,9d  %s\n".formatted(times, seedsReaching.of(what), what));
          }
        });
    return table + FeaturePairs.table(totals);
  }
}
