package meridian.tools;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import meridian.command.StepPrinter;
import meridian.generate.Country;
import meridian.generate.CountryParts;
import meridian.generate.Generated;
import meridian.generate.Workload;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.top.Capture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Needs no cluster, and about as much time and memory as a load. */
@Command(
    name = "capture-top",
    description = "Record the top of a large graph's index, and what traffic sends up to it.")
public final class TopCaptureCommand implements Callable<Integer> {
  @Parameters(paramLabel = "GRAPH", description = "generated:EDGES:SEED")
  private String graph = "";

  @Option(names = "--out", paramLabel = "FILE", required = true, description = "What to write.")
  private Path out = Path.of("");

  @Option(names = "--part", paramLabel = "I/N", description = "Record the I-th of N parts.")
  private String part = "1/1";

  @Option(
      names = "--runs",
      paramLabel = "COUNTxUPDATES",
      split = ",",
      defaultValue = "12x100000,24x20000,48x6000",
      description = "The runs, in order. Default: ${DEFAULT-VALUE}.")
  private List<String> series = List.of();

  @Override
  public Integer call() throws IOException {
    Country.Plan plan =
        Generated.plan(graph)
            .orElseThrow(() -> new BadInputException("GRAPH must be like generated:500000000:7"));
    Share share = Share.parse(part);
    List<Integer> runSizes = runSizes();
    var progress = new StepPrinter();
    progress.accept("drawing the traffic");
    CountryParts country = Country.parts(plan);
    new Capture(country, Workload.of(country, plan.seed()), runSizes)
        .run(graph, CellTree.Sizes.USUAL, share, progress)
        .write(out);
    progress.accept("wrote " + out);
    return 0;
  }

  private List<Integer> runSizes() {
    List<Integer> sizes = new ArrayList<>();
    for (String one : series) {
      String[] halves = one.split("x", -1);
      if (halves.length != 2) {
        throw new BadInputException("--runs must be like 24x20000, and not " + one);
      }
      int count = (int) Numbers.whole(halves[0], "count of runs", 1, 1000);
      int updates = (int) Numbers.whole(halves[1], "count of updates", 1, 1_000_000);
      sizes.addAll(Collections.nCopies(count, updates));
    }
    return sizes;
  }
}
