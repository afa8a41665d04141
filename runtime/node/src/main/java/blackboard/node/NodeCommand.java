package blackboard.node;

import blackboard.cli.CredentialsOption;
import blackboard.core.limits.Tuning;
import blackboard.core.log.DamagedException;
import blackboard.net.Address;
import blackboard.net.Credentials;
import blackboard.net.Fatal;
import blackboard.node.command.CommandException;
import blackboard.node.http.NodeHttp;
import blackboard.node.process.NodeLog;
import blackboard.node.process.RunningNode;
import blackboard.program.Programs;
import blackboard.wire.FormatLevel;
import blackboard.wire.memory.Account;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = {
      "Runs one node in the foreground.",
      "Start all with the same --join, and run 'cluster create' once. After that, the data folder"
          + " knows its cluster."
    })
@SuppressWarnings("NullAway.Init")
final class NodeCommand implements Callable<Integer> {
  @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its data folder.")
  private Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7100",
      description =
          "For peers and clients. Beyond loopback it needs credentials. Default: ${DEFAULT-VALUE}.")
  private Address listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach it, if not at --listen.")
  private @Nullable Address advertise;

  @Option(names = "--http", paramLabel = "HOST:PORT", description = "Serves HTTP here too.")
  private @Nullable Address http;

  @Option(
      names = "--create",
      description = "Starts a new cluster, if the data folder is empty and there is no --join.")
  private boolean create;

  @Option(
      names = "--level",
      paramLabel = "N",
      description =
          "For a new cluster: 7 lets 0.7.0's nodes and clients in. Default: ${DEFAULT-VALUE}.")
  private int level = FormatLevel.NEWEST.number();

  @Option(
      names = "--join",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Any nodes of the cluster to join.")
  private List<Address> join = new ArrayList<>();

  @Option(
      names = "--id",
      paramLabel = "N",
      description = "Its id. Default: the data folder's, or else one that no node has had.")
  private int id;

  @Option(
      names = "--host",
      paramLabel = "LABEL",
      description =
          "Its machine; replicas are kept on different ones. Default: the advertised host.")
  private String host = "";

  @Option(
      names = "--zone",
      paramLabel = "LABEL",
      description = "Its zone; replicas are spread over zones.")
  private String zone = "";

  @Option(names = "--cores", paramLabel = "N", description = "How many to use. Default: all.")
  private int cores = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--rebuild-after",
      paramLabel = "SECONDS",
      description =
          "How long a node may be down before its replicas are rebuilt. Default: ${DEFAULT-VALUE}.")
  private int rebuildAfterSeconds = (int) (Tuning.DEFAULT.rebuildAfterMillis() / 1000);

  @Option(
      names = "--accept-data-loss",
      description = "Lets a cluster's only node start though its data folder has lost data.")
  private boolean acceptLoss;

  @Option(
      names = "--log",
      paramLabel = "FILE",
      description = "Logs here in place of stderr. At 2 MB its lines move to FILE.1.")
  private @Nullable Path logFile;

  @Mixin private CredentialsOption credentialsOption;

  @Override
  public Integer call() throws IOException {
    checkOptions();
    Optional<Credentials> credentials = credentialsOption.load();
    NodeLog log = logFile == null ? NodeLog.toStandardError() : NodeLog.toFile(logFile);
    log.copyAuditLinesTo(data.resolve("audit.log"));
    credentials.ifPresent(it -> it.reportTo(log));
    Account memory = Account.forHeap(Runtime.getRuntime().maxMemory());
    Fatal.arm("blackboard");
    // It comes first, so that a node that serves at all serves HTTP too.
    NodeHttp service =
        http == null
            ? null
            : NodeHttp.start(
                http,
                (advertise == null ? listen : advertise).toString(),
                credentials,
                memory,
                log);
    RunningNode node = RunningNode.start(settings(credentials), memory, Programs::load, log);
    node.syncLogWith(log::afterSync);
    if (service != null) {
      service.syncLogWith(log::flush);
      service.useMapOf(node::map);
      node.tellGrantsTo(service::accept);
      service.useStatusOf(node::diagnosis);
      service.useReadingsOf(node::readings);
      service.useLateReturnsOf(node::lateReturns);
    }
    // After its handovers the process ends as in a crash: nothing acknowledged is at risk.
    // Only the tuples that it is taking for HTTP callers would be.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> onShutdown(node, service, log)));
    try {
      node.ended().join();
      return 0;
    } catch (CompletionException e) {
      log.flush();
      if (e.getCause() instanceof RunningNode.StoppedException stopped) {
        throw new CommandException(String.valueOf(stopped.getMessage()), stopped);
      } else if (e.getCause() instanceof DamagedException damaged) {
        throw new CommandException(
            damaged.getMessage() + "; start the node again to repair it from its peers", damaged);
      } else if (!node.serving().isCompletedExceptionally()) {
        // Once it has served, this is no mistake of the user's, so it needs its trace.
        Fatal.failed(e);
      }
      throw e;
    }
  }

  private void checkOptions() throws IOException {
    if (id < 0 || cores < 1 || rebuildAfterSeconds < 1) {
      throw new CommandException("--id, --cores and --rebuild-after must be positive");
    }
    if (level < FormatLevel.FLOOR.number() || level > FormatLevel.NEWEST.number()) {
      throw new CommandException("--level is 7 or 8, not " + level);
    }
    if (advertise == null && isWildcard(listen)) {
      throw new CommandException(
          "others cannot reach a node at " + listen + "; give its address with --advertise");
    }
    if (http != null && (http.port() == 0 || listen.port() == 0)) {
      throw new CommandException("with --http, neither port may be 0");
    }
  }

  private RunningNode.Settings settings(Optional<Credentials> credentials) throws IOException {
    String url = "";
    if (http != null) {
      String reachedAt = isWildcard(http) && advertise != null ? advertise.host() : http.host();
      url = (credentials.isPresent() ? "https://" : "http://") + reachedAt + ":" + http.port();
    }
    return new RunningNode.Settings(
        data,
        id,
        create,
        new FormatLevel(level),
        join,
        listen,
        Optional.ofNullable(advertise),
        url,
        host,
        zone,
        cores,
        Runtime.getRuntime().maxMemory(),
        acceptLoss,
        Tuning.DEFAULT.withRebuildAfter(rebuildAfterSeconds * 1000L),
        credentials);
  }

  private static boolean isWildcard(Address address) throws IOException {
    return address.resolve().getAddress().isAnyLocalAddress();
  }

  private static void onShutdown(RunningNode node, @Nullable NodeHttp service, NodeLog log) {
    if (!node.ended().isDone()) {
      log.accept("stopping");
      node.prepareToStop();
    }
    if (service != null) {
      service.stopTaking();
    }
    log.flush();
  }
}
