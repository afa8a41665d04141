package meridian.command;

import blackboard.client.Blackboard;
import blackboard.net.Fatal;
import blackboard.web.AllowedOrigins;
import blackboard.wire.control.NodeRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import meridian.graph.BadInputException;
import meridian.service.Region;
import meridian.service.Service;
import meridian.service.Staleness;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs until the cluster bars it or it is killed, which loses nothing. */
@Command(name = "serve", description = "Serve routes, traffic and the map over HTTP.")
public final class ServeCommand implements Callable<Integer> {
  private static final int MOST_LEASE_SECONDS =
      (int) (NodeRequest.ServiceBeat.MOST_LEASE_MILLIS / 1000);

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--port", paramLabel = "P", description = "0 for any. Default: ${DEFAULT-VALUE}.")
  private int port = 7080;

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "Where to listen; any but a loopback address needs credentials.")
  private String host = "127.0.0.1";

  @Option(names = "--threads", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int threads = Math.max(2, Runtime.getRuntime().availableProcessors() * 3 / 4);

  @Option(
      names = "--cache-mib",
      paramLabel = "N",
      description = "Default: 40%% of the heap, or 55%% with --region.")
  private @Nullable Long cacheMib;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "The longest to prepare for full load before listening. Default: ${DEFAULT-VALUE}.")
  private int warmUp = 600;

  @Option(
      names = "--max-lag",
      paramLabel = "SECONDS",
      description =
          "Refuse a flood of traffic once answers trail it by this. Default: ${DEFAULT-VALUE}.")
  private long maxLag = Service.Options.USUAL_MAX_LAG.toSeconds();

  @Option(
      names = "--stale",
      paramLabel = "ok|no",
      description = "The parameter stale, for requests that lack it. Default: no.")
  private Staleness staleness = Staleness.NO;

  @Option(
      names = "--token-lease",
      paramLabel = "SECONDS",
      description =
          "Accept named tokens for so long without reaching a node. Default: ${DEFAULT-VALUE}.")
  private long tokenLease = Service.Options.USUAL_TOKEN_LEASE.toSeconds();

  @Option(
      names = "--region",
      paramLabel = "I/N",
      description =
          "Hold only the I-th of N regions, and ask the other regions' services for the rest.")
  private @Nullable String region;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description =
          "With --region: this machine's name for others. Default: --host, or its own name.")
  private @Nullable String advertise;

  @Option(
      names = "--peer-port",
      paramLabel = "P",
      description = "With --region: the port for other regions' services. Default: any.")
  private int peerPort;

  @Option(
      names = "--allow-origin",
      paramLabel = "SITE",
      split = ",",
      description =
          "Let pages from these sites, such as https://example.com, make lookups; * for all.")
  private List<String> sites = new ArrayList<>();

  private AllowedOrigins allowedOrigins() {
    try {
      return AllowedOrigins.of(sites);
    } catch (IllegalArgumentException e) {
      throw new BadInputException("--allow-origin: " + e.getMessage());
    }
  }

  private Optional<Region> region() {
    if (region == null && (advertise != null || peerPort != 0)) {
      throw new BadInputException("--advertise and --peer-port need --region");
    }
    int checked = Flags.within("--peer-port", peerPort, 0, 65_535);
    return Optional.ofNullable(region)
        .map(text -> Region.parse(text, Optional.ofNullable(advertise), checked));
  }

  private long cacheBytes(StepPrinter log) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long mostBytes = Service.Options.mostCacheBytes();
    if (cacheMib == null) {
      // A region's cache keeps room for other regions' rows, which it seldom uses.
      return region == null
          ? Service.Options.usualCacheBytes()
          : Math.min(heapBytes * 11 / 20, mostBytes);
    }
    long bytes = (long) Flags.within("--cache-mib", cacheMib, 1, (int) (heapBytes >> 20)) << 20;
    if (bytes > mostBytes) {
      log.accept(
          "Warning: the cache is cut to %d MiB, the most that a heap of %d MiB has room for"
              .formatted(mostBytes >> 20, heapBytes >> 20));
    }
    return Math.min(bytes, mostBytes);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var log = new StepPrinter();
    var options =
        new Service.Options(
            host,
            Flags.within("--port", port, 0, 65_535),
            Flags.within("--threads", threads, 1, 1024),
            cacheBytes(log),
            true,
            Duration.ofSeconds(Flags.within("--warm-up", warmUp, 0, 3600)),
            Duration.ofSeconds(Flags.within("--max-lag", maxLag, 1, 60)),
            cluster.credentials(),
            region(),
            allowedOrigins(),
            Duration.ofSeconds(Flags.within("--token-lease", tokenLease, 10, MOST_LEASE_SECONDS)),
            staleness);
    options.credentials().ifPresent(it -> it.reportTo(log));
    Fatal.arm("meridian");
    var memory =
        new Service.Memory(
            Runtime.getRuntime().maxMemory(), OldCollections::follow, OldCollections::prepare);
    try (Blackboard connected = cluster.connect();
        var service = new Service(connected, cluster.space, options, log, memory)) {
      System.out.println("Serving on " + service.url());
      throw new IOException(
          "the cluster no longer accepts this service (%s); start it with a new token, or on the new release"
              .formatted(service.barred().join()));
    }
  }
}
