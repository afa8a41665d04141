package meridian.command;

import blackboard.topics.TopicOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.graph.Columns;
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
 * first read through once, so that a malformed one changes nothing; a pipe cannot be. A file of
 * speeds is a {@link Dump}.
 */
@Command(
    name = "traffic",
    description =
        "Apply a file or a stream of traffic, or follow a Kafka topic. Exits with 1 if a file's row is rejected.")
public final class TrafficCommand implements Callable<Integer> {
  private static final int ROWS_PER_REQUEST = 10_000;

  private static final int DUMP_CONNECTIONS = 8;
  private static final int TOPIC_CONNECTIONS = 4;
  private static final int MOST_CONNECTIONS = 64;
  private static final int DUMP_ROWS_PER_REQUEST = 50_000;

  private static final int DUMP_BLOCK_ROWS = 100_000;
  private static final long DUMP_HEAP_BYTES = 32 << 20;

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
          "How many requests a file of speeds, or a topic, has under way. Default: "
              + DUMP_CONNECTIONS
              + ", or "
              + TOPIC_CONNECTIONS
              + " for a topic.")
  private @Nullable Integer connections;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where a large file of speeds is sorted. Default: ${DEFAULT-VALUE}.")
  private Path scratch = Columns.TEMPORARY.folder();

  /** Takes a row that a file has on some line. */
  private interface Rows {
    void add(long line, String header, Consumer<StringBuilder> text);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    speeds |= ways;
    Flags.within("--connections", connections(), 1, MOST_CONNECTIONS);
    String target = target();
    if (file.isEmpty() == (kafka == null)) {
      throw new BadInputException("give either a FILE, or --kafka and --topic");
    }
    if (kafka != null) {
      TopicOptions.Reading topic = kafka;
      return service.use(
          client -> new TopicTraffic(client, target, speeds, ways, connections()).follow(topic));
    }
    boolean isFile =
        !file.equals("-") && (Files.isRegularFile(Path.of(file)) || Files.notExists(Path.of(file)));
    if (isFile && speeds) {
      return service.use(client -> sendDump(client, target));
    }
    if (isFile) {
      read(_ -> {}, (_, _, _) -> {});
    }
    return service.use(client -> send(client, target));
  }

  private int connections() {
    return Objects.requireNonNullElse(
        connections, kafka == null ? DUMP_CONNECTIONS : TOPIC_CONNECTIONS);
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

  private void open(Consumer<InputStream> reader) {
    // A feed's pipe stays open until the command has said why it stops.
    try (InputStream in =
        file.equals("-")
            ? CloseShieldInputStream.wrap(System.in)
            : InputFiles.open(Path.of(file))) {
      reader.accept(in);
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  private void read(Consumer<String> warnings, Rows rows) {
    String timed = TrafficCsv.Speed.timedHeader(ways);
    open(in -> {
      if (speeds) {
        TrafficCsv.readSpeeds(
            in,
            file,
            ways,
            warnings,
            (row, line) -> rows.add(line, row.observedMillis() == 0 ? "" : timed, row::appendTo));
      } else {
        TrafficCsv.readWeights(
            in,
            file,
            warnings,
            (row, line) -> rows.add(line, "", text -> TrafficCsv.append(text, row)));
      }
    });
  }

  private void warn(String warning) {
    System.err.println(file + ": " + warning);
  }

  private int sendDump(ServiceClient client, String target) {
    var sender = new TrafficSender(client, target, file, false);
    int most = ways ? ROWS_PER_REQUEST : DUMP_ROWS_PER_REQUEST;
    var limits = new Dump.Limits(connections(), most, DUMP_BLOCK_ROWS, DUMP_HEAP_BYTES, scratch);
    try {
      new Dump(client, sender, ways, limits)
          .send(rows -> open(in -> TrafficCsv.readSpeeds(in, file, ways, this::warn, rows)));
    } catch (RuntimeException e) {
      if (sender.anySent()) {
        System.out.println(sender.summary());
      }
      throw e;
    }
    System.out.println(sender.summary());
    return sender.anyRejected() ? 1 : 0;
  }

  private int send(ServiceClient client, String target) {
    var sender = new TrafficSender(client, target, file, true);
    var stopped = new CompletableFuture<Optional<Throwable>>();
    Consumer<TrafficPart> post =
        part -> {
          try {
            sender.send(part);
          } catch (RuntimeException | Error e) {
            stopped.complete(Optional.of(e));
            throw e;
          }
        };
    var lane = new TrafficLane(ROWS_PER_REQUEST, post);
    // The reader has a thread of its own, since a silent pipe must not hide a failed request.
    var _ =
        CompletableFuture.runAsync(
                () -> read(this::warn, lane::add),
                Thread.ofPlatform().daemon().name("read-traffic")::start)
            .whenComplete((_, failure) -> stopped.complete(Optional.ofNullable(failure)));
    Optional<Throwable> first = stopped.join();
    Optional<Throwable> failure =
        lane.finish()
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
}
