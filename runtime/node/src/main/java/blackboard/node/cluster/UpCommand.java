package blackboard.node.cluster;

import blackboard.node.command.CommandException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Creates a local cluster, or starts the nodes of one that are down. */
@Command(
    name = "up",
    description = "Starts a cluster on this machine, or the nodes of one that are down.")
final class UpCommand implements Runnable {
  private static final int DEFAULT_PORT = 7100;

  @Mixin private final ClusterCommand.Where where = new ClusterCommand.Where();

  @Option(names = "--nodes", paramLabel = "N", description = "How many. Default: 3, or as before.")
  private @Nullable Integer nodes;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first port; each node takes two. 0 finds free ones. Default: 7100.")
  private @Nullable Integer port;

  @Option(
      names = "--only",
      paramLabel = "ID",
      description = "Start just this node, without waiting for a majority.")
  private @Nullable Integer only;

  @Option(
      names = "--memory",
      paramLabel = "MB",
      converter = Megabytes.class,
      description = "For each node's process, as 512, 512m or 2g. Default: a share of the machine.")
  private long memoryMegabytes;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "For each node. Default: a share of the machine.")
  private int cores;

  static final class Megabytes implements ITypeConverter<Long> {
    private static final Pattern FORM = Pattern.compile("(?i)(\\d{1,9})(?:([mg])i?b?)?");

    @Override
    public Long convert(String text) {
      Matcher size = FORM.matcher(text);
      if (!size.matches()) throw new TypeConversionException("give a size such as 512m or 2g");
      return Long.parseLong(size.group(1)) << ("g".equalsIgnoreCase(size.group(2)) ? 10 : 0);
    }
  }

  @Override
  public void run() {
    if (port != null && (port < 0 || port > 0xFFFF)) {
      throw new CommandException("--port is from 0 to 65535, not " + port);
    }
    if (cores < 0 || (memoryMegabytes != 0 && memoryMegabytes < 110)) {
      throw new CommandException("--memory is at least 110, and --cores at least 1");
    }
    boolean isNew = only == null && !LocalCluster.existsIn(where.folder());
    try (LocalCluster cluster = isNew ? create() : reopen()) {
      if (only != null) {
        cluster.start(only);
        where.result("Node " + only + " is running.");
      } else {
        cluster.up();
        if (nodes != null && cluster.nodes().size() < nodes) {
          // Some of those that were counted had left.
          cluster.addNodes(nodes);
          cluster.up();
        }
        List<Integer> ids = cluster.nodes();
        where.result(
            "%d %s up in %s. HTTP: %s"
                .formatted(
                    ids.size(),
                    ids.size() == 1 ? "node is" : "nodes are",
                    cluster.path(),
                    cluster.http(ids.getFirst()).orElseThrow()));
      }
    }
  }

  private LocalCluster create() {
    var options =
        new LocalCluster.Options(
            Objects.requireNonNullElse(nodes, 3),
            Objects.requireNonNullElse(port, DEFAULT_PORT),
            memoryMegabytes << 20,
            cores);
    return LocalCluster.create(where.folder(), options, where::progress);
  }

  private LocalCluster reopen() {
    var folder = new ClusterFolder(where.folder());
    ClusterFolder.Settings old = folder.read();
    if (port != null && port != 0 && port != old.port()) {
      throw new CommandException(
          "the cluster in %s has ports from %d; leave out --port"
              .formatted(folder.path(), old.port()));
    }
    if (nodes != null && only == null && nodes < old.nodes().size()) {
      throw new CommandException(
          "the cluster in %s has %d nodes; leave out --nodes, then shrink it with 'cluster scale'"
              .formatted(folder.path(), old.nodes().size()));
    }
    if (memoryMegabytes != 0 || cores != 0) {
      folder.update(now ->
          now.withSizes(
              memoryMegabytes != 0 ? memoryMegabytes << 20 : now.memoryBytes(),
              cores != 0 ? cores : now.cores()));
    }
    LocalCluster cluster = where.openLocal();
    if (nodes != null && only == null) {
      cluster.addNodes(nodes);
    }
    return cluster;
  }
}
