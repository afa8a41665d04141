package blackboard.node.cluster;

import static java.util.Objects.requireNonNull;

import blackboard.client.LocalFolder;
import blackboard.core.health.Health;
import blackboard.net.Credentials;
import blackboard.node.cluster.ClusterFolder.Settings;
import blackboard.node.command.CommandException;
import blackboard.wire.Envelope;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster whose nodes are processes on this machine, kept in one folder. The nodes outlive this
 * object: closing it lets go of them, and {@link #down} stops them.
 */
public final class LocalCluster implements AutoCloseable {
  /**
   * The shape of a new cluster.
   *
   * @param port the first of the nodes' ports, or 0 to look for free ones
   * @param memoryBytes for each node's whole process, or 0 for a share of the machine
   * @param cores for each node, or 0 for a share of the machine
   */
  public record Options(int nodes, int port, long memoryBytes, int cores) {
    /** Small nodes on free ports, as a test wants them. */
    public static Options small(int nodes) {
      return new Options(nodes, 0, 480L << 20, 2);
    }
  }

  private final ClusterFolder folder;
  private final Processes processes;
  private final Probe probe;
  private final Consumer<String> progress;

  /** The members that {@link #startMore} has tried, and has not seen up since. */
  private final Set<Integer> failedToStart = new TreeSet<>();

  private LocalCluster(ClusterFolder folder, Consumer<String> progress) {
    this.folder = folder;
    this.progress = progress;
    processes = new Processes(folder);
    probe = new Probe(this::addresses, folder.local()::cluster, Credentials.find(null));
  }

  /** Whether a folder holds a cluster. */
  public static boolean existsIn(Path path) {
    return new ClusterFolder(path).exists();
  }

  /** Takes up the cluster in a folder, whether or not its nodes are running. */
  public static LocalCluster open(Path path, Consumer<String> progress) {
    var folder = new ClusterFolder(path);
    folder.read();
    var cluster = new LocalCluster(folder, progress);
    cluster.processes.search();
    return cluster;
  }

  /** Lays out a new cluster, which {@link #up} then starts. */
  public static LocalCluster create(Path path, Options options, Consumer<String> progress) {
    checkCount(options.nodes());
    var folder = new ClusterFolder(path);
    var settings =
        new Settings(
            ClusterFolder.FORMAT,
            options.port() != 0 ? options.port() : freePorts(options.nodes()),
            options.memoryBytes(),
            options.cores(),
            false,
            IntStream.rangeClosed(1, options.nodes()).boxed().toList());
    settings.nodes().forEach(node -> Processes.checkPorts(settings, node));
    try {
      Files.createDirectories(path);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    folder.locked(() -> {
      if (folder.exists() || settings.nodes().stream().anyMatch(folder::hasData)) {
        throw new CommandException(path + " already holds nodes' data; choose another folder");
      }
      Files.deleteIfExists(path.resolve(LocalFolder.ID));
      folder.write(settings);
    });
    return new LocalCluster(folder, progress);
  }

  private static void checkCount(int nodeCount) {
    if (nodeCount < 1) {
      throw new CommandException("a cluster has at least 1 node, not " + nodeCount);
    }
    Processes.checkRoom(nodeCount);
  }

  /** Leaves room to grow. */
  private static int freePorts(int nodeCount) {
    return FreePorts.take(ClusterFolder.PORTS_PER_NODE * (nodeCount + 16));
  }

  /** The folder, which is also what {@code --cluster} takes. */
  public Path path() {
    return folder.path();
  }

  public List<Integer> nodes() {
    return folder.read().nodes();
  }

  public List<String> addresses() {
    Settings settings = folder.read();
    return settings.nodes().stream().map(settings::address).toList();
  }

  public String address(int node) {
    return folder.read().address(node);
  }

  /**
   * The URL of a node's HTTP service. In a cluster of small nodes only the first three have one.
   */
  public Optional<String> http(int node) {
    Settings settings = folder.read();
    String scheme = Credentials.find(null).isPresent() ? "https://" : "http://";
    return Processes.servesHttp(settings, node)
        ? Optional.of(scheme + ClusterFolder.HOST + ":" + settings.httpPort(node))
        : Optional.empty();
  }

  public Path data(int node) {
    return folder.data(node);
  }

  public Path log(int node) {
    return folder.log(node);
  }

  public OptionalLong pid(int node) {
    return processes.find(node).stream().mapToLong(ProcessHandle::pid).findFirst();
  }

  Probe probe() {
    return probe;
  }

  /** What the nodes say, within a few seconds. Empty if none has ever answered. */
  public Optional<Health> health() {
    return probe.health();
  }

  /** Has the nodes that this object starts from now on reached at other addresses, by id. */
  public void advertise(Map<Integer, String> proxies) {
    processes.advertise(proxies);
  }

  /**
   * Starts the nodes that are down, clears away those that turn out to have left, and returns once
   * the cluster serves.
   */
  public void up() {
    Settings settings = folder.read();
    if (!settings.created()) {
      launch(List.of(settings.nodes().getFirst()), Deadline.inSeconds(120), true);
      folder.update(Settings::asCreated);
    } else if (settings.nodes().stream().noneMatch(folder::hasData)) {
      throw new CommandException(
          "every data folder in %s is empty, so its cluster is gone; delete %s to start a new one"
              .formatted(path(), path()));
    }
    List<Integer> nodes = settings.nodes();
    launch(nodes, Deadline.inSeconds(600), true, processes::hasEndedWell);
    restartIfLeftAlone(nodes);
    Predicate<Health> whole =
        health -> nodes.stream().allMatch(n -> health.map().isUp(n) || hasLeft(n, health.map()));
    await(whole.and(Health::available), Duration.ofMinutes(2), true);
    if (nodes.stream().anyMatch(processes::hasEndedWell)) {
      ClusterMap map = probe.currentMap();
      forget(Leavers.of(nodes.stream().filter(node -> hasLeft(node, map)).toList(), map));
    }
    // Replicas that have far to go catch up while the cluster serves.
    await(Health::healthy, Duration.ofSeconds(20), false);
  }

  /** A cluster's only node waits for all of its --join, which must then not name the departed. */
  private void restartIfLeftAlone(List<Integer> nodes) {
    ClusterMap map = probe.health().map(Health::map).orElse(null);
    if (map == null || map.members().size() > 1) return;
    int only = map.members().getFirst().id();
    List<Integer> others = nodes.stream().filter(node -> node != only).toList();
    if (nodes.contains(only)
        && !others.isEmpty()
        && others.stream().allMatch(processes::hasEndedWell)) {
      stop(only);
      folder.locked(() -> processes.start(folder.read().withNodes(List.of(only)), only));
      launch(List.of(only), Deadline.inSeconds(600), true);
    }
  }

  private boolean hasLeft(int node, ClusterMap map) {
    return processes.hasEndedWell(node) && map.member(node).isEmpty();
  }

  /** Starts one node if it is down, without waiting for a majority. */
  public void start(int node) {
    Settings settings = folder.read();
    if (!settings.nodes().contains(node)) {
      throw new CommandException("the cluster in " + path() + " has no node " + node);
    }
    if (!settings.created()) {
      throw new CommandException("the cluster has never started; run 'cluster up' without --only");
    }
    // With an empty data folder it cannot answer until it has found another node.
    launch(List.of(node), Deadline.inSeconds(folder.hasData(node) ? 10 : 4), false);
  }

  private void launch(List<Integer> nodes, Deadline deadline, boolean mustAnswer) {
    launch(nodes, deadline, mustAnswer, _ -> false);
  }

  /** Starts a few nodes at a time, so that a thousand do not fight over the cores. */
  private void launch(
      List<Integer> nodes, Deadline deadline, boolean mustAnswer, IntPredicate mayHaveLeft) {
    int window = 3 * Runtime.getRuntime().availableProcessors() + 12;
    Settings settings = folder.read();
    processes.search();
    // A copy's node would join the original, and its folder would then stand for that.
    if (folder.local().anotherFolderHasItsPorts()) {
      throw new CommandException(
          "the ports of %s are in use by another folder's cluster; stop that one first"
              .formatted(path()));
    }
    // Those with data go first: the others have nobody to join until then.
    ArrayDeque<Integer> waiting = new ArrayDeque<>(nodes.stream().filter(folder::hasData).toList());
    if (waiting.size() < nodes.size() && settings.created()) checkNoStranger(settings);
    nodes.stream().filter(node -> !folder.hasData(node)).forEach(waiting::add);
    List<Long> clusters = new ArrayList<>();
    Map<Integer, ProcessHandle> starting = new TreeMap<>();
    Set<Integer> started = new TreeSet<>();
    Deadline report = Deadline.inSeconds(5);
    while (!waiting.isEmpty() || !starting.isEmpty()) {
      while (!waiting.isEmpty() && starting.size() < window) {
        int node = waiting.removeFirst();
        folder.locked(() -> {
          ProcessHandle process = processes.find(node).orElse(null);
          if (process == null) {
            process = processes.start(settings, node);
            started.add(node);
          }
          starting.put(node, process);
        });
      }
      Map<String, NodeStatus> statuses =
          probe.statusesOfAnyone(starting.keySet().stream().map(settings::address).toList());
      statuses.values().forEach(status -> clusters.add(status.cluster()));
      noteCluster(clusters, settings);
      Set<String> answered = statuses.keySet();
      starting.forEach((node, process) -> {
        if (started.contains(node) && answered.contains(settings.address(node))) {
          Processes.lowerSessionPriority(settings, process);
        }
      });
      starting.keySet().removeIf(node -> answered.contains(settings.address(node)));
      for (int node : List.copyOf(starting.keySet())) {
        if (!requireNonNull(starting.get(node)).isAlive()) {
          if (!mayHaveLeft.test(node)) throw stopped(node);
          starting.remove(node);
        }
      }
      if (report.hasPassed()) {
        report = Deadline.inSeconds(5);
        progress.accept(
            "waiting for %d nodes to start".formatted(waiting.size() + starting.size()));
      }
      if (!starting.isEmpty() && !deadline.pause(30 + 2L * starting.size())) {
        if (mustAnswer) {
          int node = starting.keySet().iterator().next();
          throw new CommandException("node " + node + " does not answer; see " + log(node));
        }
        return;
      }
    }
  }

  /** A node with an empty data folder would join whichever cluster it finds. */
  private void checkNoStranger(Settings settings) {
    List<String> notRunning =
        settings.nodes().stream()
            .filter(node -> processes.find(node).isEmpty())
            .map(settings::address)
            .toList();
    long own = folder.local().cluster();
    probe
        .statusesOfAnyone(notRunning)
        .forEach((address, status) -> {
          if (own != Envelope.ANY_CLUSTER && status.cluster() != own) {
            throw new CommandException(
                address + " is in use by another cluster; stop that one first");
          }
        });
  }

  /**
   * Saves the id that this folder's own processes give. Only all of them together can change it, as
   * when their data folders were replaced.
   */
  private void noteCluster(List<Long> answers, Settings settings) {
    OptionalLong saved = folder.local().id();
    if (Set.copyOf(answers).size() == 1
        && (saved.isEmpty() || answers.size() == settings.nodes().size())
        && !saved.equals(OptionalLong.of(answers.getFirst()))) {
      folder.writeId(answers.getFirst());
    }
  }

  CommandException stopped(int node) {
    return new CommandException(
        "node %d stopped; %s ends with:\n  %s"
            .formatted(node, log(node), processes.lastWords(node)));
  }

  /** Waits until every group has a leader and all its replicas are current. */
  public void awaitHealthy(Duration patience) {
    await(Health::healthy, patience, true);
  }

  void await(Predicate<Health> condition, Duration patience, boolean required) {
    Deadline deadline = Deadline.inSeconds(patience.toSeconds());
    Health health = probe.requireHealth();
    while (!condition.test(health)) {
      if (!deadline.pause(50 + 2L * health.map().members().size())) {
        String problems = String.join("\n  ", health.problems().stream().limit(10).toList());
        if (required) {
          throw new CommandException(
              "the cluster is not ready; its nodes go on trying:\n  " + problems);
        }
        progress.accept("the cluster serves, but is not yet healthy:\n  " + problems);
        return;
      }
      health = probe.requireHealth();
    }
  }

  /**
   * Keeps the members that are up, lowest ids first, even if they were being drained, and drains
   * the rest or adds more. Returns when the moves are done.
   */
  public void scale(int nodeCount) {
    checkCount(nodeCount);
    ClusterMap map = forgetDeparted();
    List<Member> members =
        map.members().stream()
            .filter(member -> !map.roll().isRemoved(member.id()))
            .sorted(Comparator.comparing((Member it) -> !it.up()).thenComparing(Member::draining))
            .toList();
    List<Member> kept = members.stream().limit(nodeCount).toList();
    var moves = new Moves(probe, progress);
    moves.setDraining(kept.stream().filter(Member::draining).map(Member::id).toList(), false);
    launch(addNodes(nodeCount - kept.size(), map), Deadline.inSeconds(600), true);
    forget(moves.drain(members.stream().skip(nodeCount).map(Member::id).toList()));
    long size = probe.currentMap().members().stream().filter(it -> !it.draining()).count();
    if (size != nodeCount) {
      throw new CommandException(
          "the members changed meanwhile, and are now %d; run this command again".formatted(size));
    }
    // Leadership follows the replicas within seconds, unless a node is down.
    Deadline deadline = Deadline.inSeconds(10);
    while (!probe.requireHealth().isAtRest() && !deadline.hasPassed()) {
      Deadline.sleep(200);
    }
  }

  /**
   * Brings so many more nodes up: first members of this folder that have stopped, then new ones. A
   * member that is down though its process runs, or that a start has not brought up, is passed
   * over.
   */
  void startMore(int count) {
    ClusterMap map = forgetDeparted();
    failedToStart.removeIf(node -> map.isUp(node) || map.member(node).isEmpty());
    List<Integer> listed = nodes();
    List<Integer> starting =
        map.members().stream()
            .filter(member -> listed.contains(member.id()) && !member.up() && !member.draining())
            .map(Member::id)
            .filter(node -> pid(node).isEmpty() && !failedToStart.contains(node))
            .limit(count)
            .collect(Collectors.toCollection(ArrayList::new));
    failedToStart.addAll(starting);
    starting.addAll(addNodes(count - starting.size(), map));
    launch(starting, Deadline.inSeconds(600), true);
    await(health -> starting.stream().allMatch(health.map()::isUp), Duration.ofMinutes(2), true);
    failedToStart.removeAll(starting);
  }

  /** Makes room in the folder for so many nodes in all. */
  public void addNodes(int nodeCount) {
    checkCount(nodeCount);
    addNodes(nodeCount - nodes().size(), _ -> true);
  }

  private List<Integer> addNodes(int count, ClusterMap map) {
    return addNodes(count, node -> map.member(node).isEmpty());
  }

  /** Makes room in the folder for more nodes, under the lowest free ids, and returns those. */
  private List<Integer> addNodes(int count, IntPredicate isFree) {
    if (count > 0) Processes.requireNodesCredentials();
    List<Integer> added = new ArrayList<>();
    folder.update(settings -> {
      Processes.checkRoom(settings.nodes().size() + count);
      TreeSet<Integer> all = new TreeSet<>(settings.nodes());
      for (int node = 1; added.size() < count; node++) {
        if (isFree.test(node) && all.add(node)) {
          Processes.checkPorts(settings, node);
          added.add(node);
        }
      }
      return settings.withNodes(all);
    });
    return added;
  }

  /** Clears away the nodes that left while no command watched, and returns the current map. */
  private ClusterMap forgetDeparted() {
    // One that runs and is no member is about to join, or to exit.
    Deadline deadline = Deadline.inSeconds(30);
    while (true) {
      ClusterMap map = probe.currentMap();
      List<Integer> outside = nodes().stream().filter(n -> map.member(n).isEmpty()).toList();
      if (outside.stream().allMatch(node -> pid(node).isEmpty()) || !deadline.pause(200)) {
        forget(Leavers.of(outside, map));
        return map;
      }
    }
  }

  /**
   * Takes nodes that have left out of the folder. The data of a removed node, or of one whose
   * admission was lost, may be the last copy of what a removal lost, so it stays, under a name that
   * no later node takes.
   */
  void forget(Leavers leavers) {
    ClusterMap map = probe.currentMap();
    List<Integer> gone = leavers.notSucceededIn(map).stream().filter(nodes()::contains).toList();
    processes.stop(gone, false);
    for (int node : gone) {
      if ((leavers.wasRemoved(node, map) || leavers.mayBeUnknown(node)) && folder.hasData(node)) {
        progress.accept("the data of node " + node + " is kept in " + folder.setAside(node));
      } else {
        folder.deleteData(node);
      }
    }
    folder.update(settings ->
        settings.withNodes(settings.nodes().stream().filter(n -> !gone.contains(n)).toList()));
  }

  /** Stops every node, keeping the data. */
  public void down() {
    processes.stop(nodes(), false);
  }

  /** Lets a node hand over its leads, and waits until it is gone. */
  void stop(int node) {
    processes.stop(List.of(node), false);
  }

  /** Ends nodes as a crash would, and waits until they are gone. */
  public void kill(Collection<Integer> nodes) {
    processes.stop(nodes, true);
  }

  public void kill(int node) {
    kill(List.of(node));
  }

  /** Freezes a node's process. */
  public void pause(int node) {
    processes.signal(node, "STOP");
  }

  public void resume(int node) {
    processes.signal(node, "CONT");
  }

  /** Kills a node and deletes its data. */
  public void wipe(int node) {
    kill(node);
    folder.deleteData(node);
  }

  @Override
  public void close() {
    probe.close();
  }
}
