package blackboard.sim;

import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code sim/run}. */
@Command(
    name = "sim/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs a campaign of simulations, or replays one seed and tells its story.")
public final class Main implements Callable<Integer> {
  private static final int REPORT_LINES = 12;
  private static final int PROGRESS_SEEDS = 5000;

  @Option(names = "--seed", description = "The one seed to replay.")
  private @Nullable Long seed;

  @Option(names = "--from", description = "A campaign's first seed.")
  private long first = 1;

  @Option(names = "--seeds", description = "How many seeds a campaign runs.")
  private long count = 1000;

  @Option(names = "--focus", description = "Lean the storms to one of ${COMPLETION-CANDIDATES}.")
  private Focus focus = Focus.NONE;

  @Option(names = "--threads", description = "How many seeds run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--failures", description = "Stop after this many failures.")
  private int mostFailures = 20;

  @Option(names = "--fingerprints", description = "Print each seed's fingerprint, and no counts.")
  private boolean fingerprints;

  private long doneCount;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() {
    return seed == null ? campaign() : replay(seed);
  }

  private int replay(long seed) {
    Campaign.Outcome outcome = Campaign.runSeed(seed, focus, System.out::println);
    System.out.println(outcome.failure().orElse("seed " + seed + " passed"));
    return outcome.failure().isPresent() ? 1 : 0;
  }

  private int campaign() {
    long began = System.nanoTime();
    Campaign campaign = Campaign.run(first, count, focus, threads, mostFailures, this::print);
    int failed = campaign.failures().size();
    if (!fingerprints) {
      System.out.print(campaign.coverageTable());
      System.out.printf(
          "seeds from %d took %d s on %d threads%n%d passed, %d failed%n",
          first,
          (System.nanoTime() - began) / Timeline.SECONDS,
          threads,
          campaign.seedCount() - failed,
          failed);
    }
    return failed == 0 ? 0 : 1;
  }

  private void print(Campaign.Outcome outcome) {
    if (++doneCount % PROGRESS_SEEDS == 0) {
      System.err.printf("%,d seeds done%n", doneCount);
    }
    if (fingerprints) {
      System.out.println(outcome.seed() + " " + Long.toHexString(outcome.fingerprint()));
    } else if (outcome.failure().isPresent()) {
      outcome.report().lines().limit(REPORT_LINES).forEach(System.out::println);
    }
  }
}
