package meridian.tools;

import java.nio.file.Path;
import meridian.command.GraphOptions;
import meridian.command.StepPrinter;
import meridian.generate.Statistics;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Needs no cluster. */
@Command(
    name = "stats",
    description = "Describe a graph: degrees, detours, competing routes, cuts.")
public final class StatsCommand implements Runnable {
  @Parameters(paramLabel = "GRAPH", description = GraphOptions.DESCRIPTION)
  private Path file = Path.of("");

  @Mixin private GraphOptions graphs = new GraphOptions();
  @Spec private CommandSpec command = CommandSpec.create();

  @Override
  public void run() {
    Statistics.print(graphs.read(file, new StepPrinter()), command.commandLine().getOut());
  }
}
