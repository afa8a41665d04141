package meridian.command;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import meridian.graph.TrafficCsv;
import meridian.service.ServiceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Reads the whole file first, so that a malformed one changes nothing, and sends it in order. */
@Command(
    name = "traffic",
    description = "Apply a file of traffic; exits with 1 if a row is rejected.")
public final class TrafficCommand implements Callable<Integer> {
  private static final int ROWS_PER_REQUEST = 10_000;
  private static final int MAX_REJECTIONS_SHOWN = 20;

  @Parameters(
      paramLabel = "FILE",
      description = "CSV rows of from,to,weight; - for standard input.")
  private String file = "";

  @Mixin private ServiceOptions service = new ServiceOptions();

  @Option(names = "--speeds", description = "The rows are OSRM's from_node,to_node,km/h; 0 closes.")
  private boolean speeds;

  private final List<StringBuilder> bodies = new ArrayList<>();
  private final LongArrayList lines = new LongArrayList();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (InputStream in = file.equals("-") ? System.in : InputFiles.open(Path.of(file))) {
      if (speeds) {
        TrafficCsv.readSpeeds(
            in,
            file,
            (row, line) ->
                bodyFor(line)
                    .append(row.from() + "," + row.to() + "," + row.kilometresPerHour() + "\n"));
      } else {
        TrafficCsv.readWeights(in, file, (row, line) -> TrafficCsv.append(bodyFor(line), row));
      }
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
    return service.use(this::send);
  }

  private StringBuilder bodyFor(long line) {
    if (lines.size() % ROWS_PER_REQUEST == 0) {
      bodies.add(new StringBuilder());
    }
    lines.add(line);
    return bodies.getLast();
  }

  private int send(ServiceClient client) {
    long lastRun = 0;
    int rejected = 0;
    for (int i = 0; i < bodies.size(); i++) {
      JsonNode reply = post(client, i);
      lastRun =
          reply
              .path("runs")
              .valueStream()
              .mapToLong(run -> run.asLong(0))
              .reduce(lastRun, Math::max);
      for (JsonNode rejection : reply.path("rejected")) {
        if (++rejected <= MAX_REJECTIONS_SHOWN) {
          long line = lines.get(i * ROWS_PER_REQUEST + rejection.path("row").asInt() - 1);
          System.err.printf("%s, line %d: %s%n", file, line, rejection.path("reason").asString());
        }
      }
    }
    System.out.printf(
        "Saved %,d rows and rejected %,d%s%n",
        lines.size() - rejected,
        rejected,
        lastRun == 0 ? "" : "; answers include them from run " + lastRun);
    return rejected == 0 ? 0 : 1;
  }

  private JsonNode post(ServiceClient client, int part) {
    try {
      return client.post(speeds ? "/v1/speeds" : "/v1/traffic", bodies.get(part).toString());
    } catch (BadInputException e) {
      throw part == 0
          ? e
          : new BadInputException(
              file,
              lines.get(part * ROWS_PER_REQUEST),
              "saved up to here, and then: " + e.reason());
    }
  }
}
