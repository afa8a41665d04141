package blackboard.node.cluster;

import blackboard.net.Address;
import blackboard.net.Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What {@code --cluster} names: a local cluster's folder, or some nodes of any cluster. */
record Target(Optional<LocalCluster> local, Probe probe) implements AutoCloseable {
  static boolean isFolder(String cluster) {
    return !cluster.contains(":") || Files.isDirectory(Path.of(cluster));
  }

  static Target of(String cluster, Optional<Credentials> credentials, Consumer<String> progress) {
    if (isFolder(cluster)) {
      LocalCluster local = LocalCluster.open(Path.of(cluster), progress);
      return new Target(Optional.of(local), local.probe());
    }
    List<String> seeds =
        Stream.of(cluster.split(",")).map(each -> Address.parse(each.strip()).toString()).toList();
    return new Target(Optional.empty(), new Probe(() -> seeds, credentials));
  }

  @Override
  public void close() {
    probe.close();
  }
}
