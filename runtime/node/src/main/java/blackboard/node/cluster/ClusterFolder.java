package blackboard.node.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import blackboard.cli.Folders;
import blackboard.client.LocalFolder;
import blackboard.net.Credentials;
import blackboard.node.command.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of a local cluster. Only a node's data is in its own folder, so that the folder can be
 * wiped or replaced without losing track of the node.
 *
 * <pre>
 * cluster.json   its nodes, ports and sizes
 * addresses      one host:port a line, for clients
 * id             the cluster's id, which calls to those addresses name
 * secured        present once a node has been started with credentials
 * node-1/        a node's data, beside node-1.log and node-1.pid
 * removed-2/     the data of a node that was removed
 * </pre>
 */
final class ClusterFolder {
  static final int FORMAT = 1;
  static final int PORTS_PER_NODE = 2;
  static final String HOST = "127.0.0.1";

  /** A file lock shuts out other processes only. */
  private static final Object THREADS = new Object();

  /**
   * What cluster.json holds.
   *
   * @param created whether the first node has made the cluster; after that, none ever may again
   * @param memoryBytes for each node, or 0 for a share of the machine
   * @param cores for each node, or 0 for a share of the machine
   */
  record Settings(
      int format, int port, long memoryBytes, int cores, boolean created, List<Integer> nodes) {
    Settings withNodes(Collection<Integer> ids) {
      return new Settings(
          format, port, memoryBytes, cores, created, ids.stream().sorted().toList());
    }

    Settings withSizes(long bytes, int coreCount) {
      return new Settings(format, port, bytes, coreCount, created, nodes);
    }

    Settings asCreated() {
      return new Settings(format, port, memoryBytes, cores, true, nodes);
    }

    int peerPort(int node) {
      return port + PORTS_PER_NODE * (node - 1);
    }

    int httpPort(int node) {
      return peerPort(node) + 1;
    }

    String address(int node) {
      return HOST + ":" + peerPort(node);
    }
  }

  /** Work on files. */
  interface Job {
    void run() throws IOException;
  }

  private final Path path;

  ClusterFolder(Path path) {
    this.path = path.toAbsolutePath().normalize();
  }

  Path path() {
    return path;
  }

  Path data(int node) {
    return path.resolve("node-" + node);
  }

  Path log(int node) {
    return path.resolve("node-" + node + ".log");
  }

  /** As its clients see it. */
  LocalFolder local() {
    return new LocalFolder(path);
  }

  boolean exists() {
    return Files.exists(path.resolve("cluster.json"));
  }

  Settings read() {
    Path file = path.resolve("cluster.json");
    if (!exists()) {
      throw new CommandException(
          "%s holds no cluster; start one with 'blackboard cluster up --cluster %s --nodes 3'"
              .formatted(path, path));
    }
    try {
      Settings settings = JsonMapper.shared().readValue(file, Settings.class);
      if (settings.format() != FORMAT) {
        throw new CommandException(file + " has format " + settings.format() + ", not " + FORMAT);
      }
      return settings;
    } catch (JacksonException damaged) {
      throw new CommandException(file + " is damaged: " + damaged.getOriginalMessage(), damaged);
    }
  }

  void write(Settings settings) throws IOException {
    List<String> addresses = settings.nodes().stream().map(settings::address).toList();
    replace(LocalFolder.ADDRESSES, String.join("\n", addresses) + "\n");
    replace("cluster.json", JsonMapper.shared().writeValueAsString(settings) + "\n");
    // Until its folder is synced, a power cut can take a rename back.
    try (FileChannel names = FileChannel.open(path)) {
      names.force(true);
    }
  }

  void writeId(long cluster) {
    locked(() -> replace(LocalFolder.ID, cluster + "\n"));
  }

  /** A variable is easily forgotten, and nodes without it would serve every local user. */
  void keepSecured(boolean hasCredentials) throws IOException {
    Path mark = path.resolve("secured");
    if (!hasCredentials && Files.exists(mark)) {
      throw new CommandException(
          "this cluster runs with credentials; set %s, or delete %s to open it to every local user"
              .formatted(Credentials.VARIABLE, mark));
    }
    if (hasCredentials && !Files.exists(mark)) {
      replace("secured", "");
    }
  }

  private void replace(String name, String text) throws IOException {
    Path fresh = path.resolve(name + ".new");
    Files.deleteIfExists(fresh);
    Files.writeString(fresh, text, CREATE, WRITE, StandardOpenOption.SYNC);
    Files.move(fresh, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  void update(UnaryOperator<Settings> change) {
    locked(() -> write(change.apply(read())));
  }

  /** Runs a short job while no other command changes the folder. */
  void locked(Job job) {
    synchronized (THREADS) {
      try (FileChannel file = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
          var _ = file.lock()) {
        job.run();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  boolean hasData(int node) {
    if (!Files.isDirectory(data(node))) {
      return false;
    }
    try (Stream<Path> files = Files.list(data(node))) {
      return files.findAny().isPresent();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Renames a node's data folder, and returns where it now is. */
  Path setAside(int node) {
    Path aside = path.resolve("removed-" + node);
    for (int count = 2; Files.exists(aside); count++) {
      aside = path.resolve("removed-" + node + "." + count);
    }
    try {
      return Files.move(data(node), aside);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void deleteData(int node) {
    if (Files.exists(data(node))) {
      try {
        Folders.delete(data(node));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
