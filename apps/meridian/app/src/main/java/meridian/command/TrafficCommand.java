package meridian.command;

import blackboard.topics.TopicOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import meridian.graph.Timestamps;
import meridian.graph.TrafficCsv;
import meridian.service.ServiceClient;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Sends each edge's rows in order as they are read, holding only a few requests' worth. A file is
 * first read through once, so that a malformed one changes nothing; a pipe cannot be.
 */
@Command(
    name = "traffic",
    description =
        "Apply a file or a stream of traffic, or follow a Kafka topic. Exits with 1 if a file's row is rejected.")
public final class TrafficCommand implements Callable<Integer> {
  private static final int ROWS_PER_REQUEST = 10_000;

  private static final int MOST_CONNECTIONS = 64;
  private static final int DUMP_ROWS_PER_REQUEST = 50_000;

  /** So many neighbouring ids share a lane, so that a cell's rows tend to share a request. */
  private static final int IDS_TOGETHER = 4096;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "CSV rows of from,to,weight; - for standard input.")
  private String file = "";

  @Mixin private ServiceOptions service = new ServiceOptions();

  @ArgGroup(exclusive = false, heading = "To follow a Kafka topic, in place of FILE:%n")
  private TopicOptions.@Nullable Reading kafka;

  @Option(names = "--speeds", description = "The rows are OSRM's from_node,to_node,km/h; 0 closes.")
  private boolean speeds;

  @Option(names = "--add", description = "On an OpenStreetMap map, let rows add segments.")
  private boolean add;

  @Option(names = "--ways", description = "The rows are speeds, as way_id,direction,km/h.")
  private boolean ways;

  @Option(
      names = "--ttl",
      paramLabel = "SECONDS",
      description = "How long the speeds last. Default: until replaced.")
  private @Nullable Long ttl;

  @Option(
      names = "--observed-at",
      paramLabel = "TIME",
      description = "When the speeds were measured; none replaces a newer one.")
  private @Nullable String observedAt;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "How many requests a file of speeds, or a topic, has under way. Default: ${DEFAULT-VALUE}.")
  private int connections = 4;

  /** Takes a row that a file has on some line. Rows with one key must stay in order. */
  private interface Rows {
    void add(long key, long line, String header, Consumer<StringBuilder> text);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    speeds |= ways;
    Flags.within("--connections", connections, 1, MOST_CONNECTIONS);
    String target = target();
    if (file.isEmpty() == (kafka == null)) {
      throw new BadInputException("give either a FILE, or --kafka and --topic");
    }
    if (kafka != null) {
      TopicOptions.Reading topic = kafka;
      return service.use(
          client -> new TopicTraffic(client, target, speeds, ways, connections).follow(topic));
    }
    boolean isFile =
        !file.equals("-") && (Files.isRegularFile(Path.of(file)) || Files.notExists(Path.of(file)));
    if (isFile) {
      read(_ -> {}, (_, _, _, _) -> {});
    }
    return service.use(client -> send(client, target, isFile && speeds));
  }

  private String target() {
    if (speeds && add) {
      throw new BadInputException("a speed cannot add a segment; leave out --add");
    }
    if (!speeds && (ttl != null || observedAt != null)) {
      throw new BadInputException("only speeds have --ttl and --observed-at; add --speeds");
    }
    if (!speeds) {
      return add ? "/v1/traffic?add=true" : "/v1/traffic";
    }
    var target = new StringJoiner("&", "/v1/speeds?", "").setEmptyValue("/v1/speeds");
    if (ways) {
      target.add("by=way");
    }
    if (ttl != null) {
      target.add("ttl=" + ttl);
    }
    if (observedAt != null) {
      target.add("observed_at=" + Instant.ofEpochMilli(Timestamps.observedMillis(observedAt)));
    }
    return target.toString();
  }

  private void read(Consumer<String> warnings, Rows rows) {
    // A feed's pipe stays open until the command has said why it stops.
    try (InputStream in =
        file.equals("-")
            ? CloseShieldInputStream.wrap(System.in)
            : InputFiles.open(Path.of(file))) {
      if (speeds) {
        String timed = TrafficCsv.Speed.timedHeader(ways);
        TrafficCsv.readSpeeds(
            in,
            file,
            ways,
            warnings,
            (row, line) ->
                rows.add(row.from(), line, row.observedMillis() == 0 ? "" : timed, row::appendTo));
      } else {
        TrafficCsv.readWeights(
            in,
            file,
            warnings,
            (row, line) -> rows.add(row.from(), line, "", text -> TrafficCsv.append(text, row)));
      }
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  /**
   * A dump goes in full requests, several at once. Otherwise each request takes the rows that have
   * come since the last, so a slow feed waits for nothing.
   */
  private int send(ServiceClient client, String target, boolean isDump) {
    var sender = new TrafficSender(client, target, file, !isDump);
    int most = isDump && !ways ? DUMP_ROWS_PER_REQUEST : ROWS_PER_REQUEST;
    var stopped = new CompletableFuture<Optional<Throwable>>();
    Consumer<TrafficLane.Part> post =
        part -> {
          try {
            sender.send(part);
          } catch (RuntimeException | Error e) {
            stopped.complete(Optional.of(e));
            throw e;
          }
        };
    List<TrafficLane> lanes =
        Stream.generate(() -> new TrafficLane(isDump ? most : 1, most, post))
            .limit(isDump ? connections : 1)
            .toList();
    // The reader has a thread of its own, since a silent pipe must not hide a failed request.
    var _ =
        CompletableFuture.runAsync(
                () -> readInto(lanes), Thread.ofPlatform().daemon().name("read-traffic")::start)
            .whenComplete((_, failure) -> stopped.complete(Optional.ofNullable(failure)));
    Optional<Throwable> first = stopped.join();
    Optional<Throwable> failure =
        CompletableFuture.allOf(
                lanes.stream().map(TrafficLane::finish).toArray(CompletableFuture<?>[]::new))
            .handle((_, unsent) -> Optional.ofNullable(unsent).or(() -> first))
            .join()
            .map(thrown -> thrown instanceof CompletionException ? thrown.getCause() : thrown);
    System.out.println(sender.summary());
    if (failure.isPresent()) {
      throw failure.get() instanceof RuntimeException known
          ? known
          : new IllegalStateException(failure.get());
    }
    return sender.anyRejected() ? 1 : 0;
  }

  private void readInto(List<TrafficLane> lanes) {
    read(
        warning -> System.err.println(file + ": " + warning),
        (key, line, header, text) ->
            lanes.get((int) (key / IDS_TOGETHER % lanes.size())).add(line, header, text));
  }
}
