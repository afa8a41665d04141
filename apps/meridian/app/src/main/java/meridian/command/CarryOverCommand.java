package meridian.command;

import blackboard.client.Blackboard;
import blackboard.client.Space;
import blackboard.wire.access.Need;
import java.time.Duration;
import meridian.graph.BadInputException;
import meridian.index.MeridianSpace;
import meridian.index.release.CarryOver;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link CarryOver}. */
@Command(
    name = "carry-over",
    description = {
      "Replace this space's traffic, incidents and origins by those of another with the same graph.",
      "Stop the feeds of both first."
    })
public final class CarryOverCommand implements Runnable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Option(names = "--from", paramLabel = "NAME", required = true, description = "The other space.")
  private String from = "";

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public void run() {
    if (from.equals(cluster.space)) {
      throw new BadInputException("--from and --space both name " + from);
    }
    var progress = new StepPrinter();
    try (Blackboard connected = cluster.connect()) {
      connected.requireRole(Need.ADMIN, cluster.space);
      CarryOver.run(connected, open(connected, from), open(connected, cluster.space), progress);
    }
    System.out.printf("Carried %s over to %s in %.1f s%n", from, cluster.space, progress.seconds());
  }

  private static Space open(Blackboard connected, String name) {
    return connected
        .find(name)
        .map(spec -> MeridianSpace.open(connected, spec).within(PATIENCE))
        .orElseThrow(() -> new BadInputException("there is no space " + name));
  }
}
