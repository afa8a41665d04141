package meridian.command;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import meridian.graph.TrafficCsv;
import meridian.service.ServiceClient;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/**
 * Sends rows in order as they are read, holding only a few requests' worth. A file is first read
 * through once, so that a malformed one changes nothing; a pipe cannot be.
 */
@Command(
    name = "traffic",
    description = "Apply a file or a stream of traffic; exits with 1 if a row is rejected.")
public final class TrafficCommand implements Callable<Integer> {
  private static final int ROWS_PER_REQUEST = 10_000;
  private static final int MAX_REMARKS_SHOWN = 20;

  /** A row as the service is to read it. */
  private record Row(String text, long line) {}

  private static final Row END = new Row("", -1);

  @Parameters(
      paramLabel = "FILE",
      description = "CSV rows of from,to,weight; - for standard input.")
  private String file = "";

  @Mixin private ServiceOptions service = new ServiceOptions();

  @Option(names = "--speeds", description = "The rows are OSRM's from_node,to_node,km/h; 0 closes.")
  private boolean speeds;

  @Option(names = "--add", description = "On an OpenStreetMap map, let rows add segments.")
  private boolean add;

  private final BlockingQueue<Row> waiting = new ArrayBlockingQueue<>(2 * ROWS_PER_REQUEST);
  private volatile @Nullable Throwable readFailure;
  private long sent;
  private long rejected;
  private long warned;
  private long lastRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (speeds && add) {
      throw new BadInputException("a speed cannot add a segment; leave out --add");
    }
    if (!file.equals("-")
        && (Files.isRegularFile(Path.of(file)) || Files.notExists(Path.of(file)))) {
      read(_ -> {}, _ -> {});
    }
    return service.use(this::stream);
  }

  private void read(Consumer<String> warnings, Consumer<Row> rows) {
    // A feed's pipe stays open until the command has said why it stops.
    try (InputStream in =
        file.equals("-")
            ? CloseShieldInputStream.wrap(System.in)
            : InputFiles.open(Path.of(file))) {
      if (speeds) {
        TrafficCsv.readSpeeds(
            in, file, warnings, (row, line) -> rows.accept(new Row(row.toCsv(), line)));
      } else {
        TrafficCsv.readWeights(
            in,
            file,
            warnings,
            (row, line) -> {
              var text = new StringBuilder();
              TrafficCsv.append(text, row);
              rows.accept(new Row(text.toString(), line));
            });
      }
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  private void readAhead() {
    try {
      read(warning -> System.err.println(file + ": " + warning), this::enqueue);
    } catch (RuntimeException | Error e) {
      readFailure = e;
    } finally {
      enqueue(END);
    }
  }

  private void enqueue(Row row) {
    try {
      waiting.put(row);
    } catch (InterruptedException _) {
      throw new CancellationException();
    }
  }

  /**
   * Each request takes the rows that have come since the last, so a slow feed waits for nothing.
   */
  private int stream(ServiceClient client) {
    Thread.ofPlatform().daemon().name("read-traffic").start(this::readAhead);
    for (boolean ended = false; !ended; ) {
      List<Row> rows = new ArrayList<>();
      try {
        rows.add(waiting.take());
      } catch (InterruptedException _) {
        throw new BadInputException("interrupted");
      }
      waiting.drainTo(rows, ROWS_PER_REQUEST - 1);
      ended = rows.remove(END);
      if (!rows.isEmpty()) {
        send(client, rows);
      }
    }
    System.out.printf(
        "Saved %,d rows and rejected %,d%s%s%n",
        sent - rejected,
        rejected,
        warned == 0 ? "" : "; %,d named an edge that was not loaded".formatted(warned),
        lastRun == 0 ? "" : "; answers include them from run " + lastRun);
    Throwable failure = readFailure;
    if (failure != null) {
      throw failure instanceof RuntimeException known ? known : new IllegalStateException(failure);
    }
    return rejected == 0 ? 0 : 1;
  }

  private void send(ServiceClient client, List<Row> rows) {
    JsonNode reply = post(client, rows);
    sent += rows.size();
    lastRun =
        reply.path("runs").valueStream().mapToLong(run -> run.asLong(0)).reduce(lastRun, Math::max);
    rejected = show(reply.path("rejected"), rows, rejected);
    warned = show(reply.path("warnings"), rows, warned);
  }

  /** Prints remarks until enough of their kind have been shown, and returns the new count. */
  private long show(JsonNode remarks, List<Row> rows, long before) {
    for (int i = 0; i < remarks.size() && before + i < MAX_REMARKS_SHOWN; i++) {
      long line = rows.get(remarks.get(i).path("row").asInt() - 1).line();
      System.err.printf("%s, line %d: %s%n", file, line, remarks.get(i).path("reason").asString());
    }
    return before + remarks.size();
  }

  private JsonNode post(ServiceClient client, List<Row> rows) {
    var body = new StringBuilder();
    rows.forEach(row -> body.append(row.text()));
    String target = speeds ? "/v1/speeds" : add ? "/v1/traffic?add=true" : "/v1/traffic";
    try {
      return client.post(target, body.toString());
    } catch (BadInputException e) {
      throw sent == 0
          ? e
          : new BadInputException(
              file, rows.getFirst().line(), "saved up to here, and then: " + e.reason());
    }
  }
}
