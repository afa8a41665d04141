package blackboard.node.cluster;

import blackboard.client.LocalFolder;
import blackboard.net.Address;
import blackboard.net.Credentials;
import blackboard.net.UsersFiles;
import blackboard.node.cluster.ClusterFolder.Settings;
import blackboard.node.command.CommandException;
import blackboard.node.process.JvmFlags;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts, finds and stops the processes of a local cluster's nodes. */
final class Processes {
  /** Extra flags for the nodes' JVMs. */
  private static final String JAVA_OPTIONS = "BLACKBOARD_NODE_JAVA_OPTS";

  /** About 30 MB of this are the JDK's own pages, which all nodes share. */
  private static final long MIN_MEMORY_BYTES = 110L << 20;

  private static final long MIN_OWN_BYTES = 82L << 20;

  /** With less than this, only a few nodes carry an HTTP server. */
  private static final long HTTP_MEMORY_BYTES = 512L << 20;

  private static final int MIN_HTTP_NODES = 3;
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final String MAIN_CLASS = "blackboard.node.Main";
  private static final int CROWDED_NODES = 64;
  private static final String LOW_PRIORITY = "10";

  private final ClusterFolder folder;
  private final Map<Integer, ProcessHandle> found = new ConcurrentHashMap<>();

  /** The latest process of each node that this object started. */
  private final Map<Integer, Process> children = new ConcurrentHashMap<>();

  private Map<Integer, String> advertised = Map.of();

  Processes(ClusterFolder folder) {
    this.folder = folder;
  }

  void advertise(Map<Integer, String> addresses) {
    advertised = Map.copyOf(addresses);
  }

  private static long machineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Leaves two fifths of the machine for the page cache, for clients and for nodes added later. */
  private static long memoryBytes(Settings settings) {
    long share = machineBytes() * 3 / 5 / Math.max(4, settings.nodes().size());
    return settings.memoryBytes() > 0 ? settings.memoryBytes() : Math.max(MIN_MEMORY_BYTES, share);
  }

  private static int cores(Settings settings) {
    int share = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), settings.nodes().size());
    return settings.cores() > 0 ? settings.cores() : share;
  }

  static boolean servesHttp(Settings settings, int node) {
    return memoryBytes(settings) >= HTTP_MEMORY_BYTES
        || settings.nodes().indexOf(node) < MIN_HTTP_NODES;
  }

  static void checkRoom(int nodeCount) {
    if (nodeCount * MIN_OWN_BYTES > machineBytes()) {
      throw new CommandException(
          "%,d nodes need %,d MB, and this machine has %,d MB"
              .formatted(nodeCount, (nodeCount * MIN_OWN_BYTES) >> 20, machineBytes() >> 20));
    }
  }

  /** Fails unless a node's ports are free. A node that was just killed gets a moment to let go. */
  static void checkPorts(Settings settings, int node) {
    if (settings.httpPort(node) > 0xFFFF) {
      throw new CommandException("node " + node + " would need a port above 65535; lower --port");
    }
    Deadline deadline = Deadline.inSeconds(settings.created() ? 10 : 0);
    for (int port = settings.peerPort(node); port <= settings.httpPort(node); port++) {
      while (!isFree(port)) {
        if (!deadline.pause(50)) {
          throw new CommandException(
              "port %d, which node %d needs, is in use; stop what is using it%s"
                  .formatted(port, node, settings.created() ? "" : ", or choose another --port"));
        }
      }
    }
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(new Address(ClusterFolder.HOST, port).resolve());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  Optional<ProcessHandle> find(int node) {
    LocalFolder local = folder.local();
    return local
        .process(node)
        .or(() -> Optional.ofNullable(found.get(node)).filter(it -> local.isNode(it, node)));
  }

  /** Looks through all processes, since a pid file may be lost, or never have been written. */
  void search() {
    found.putAll(folder.local().processes());
  }

  /** Nodes get this command's credentials, and could not start with a client's. */
  static void requireNodesCredentials() {
    if (Credentials.find(null).filter(it -> !it.isMember()).isPresent()) {
      throw new CommandException(
          "starting a node needs the folder that has member.p12; set %s to that"
              .formatted(Credentials.VARIABLE));
    }
  }

  /** Starts a node in a session of its own, so that it outlives the terminal. */
  ProcessHandle start(Settings settings, int node) throws IOException {
    checkPorts(settings, node);
    requireNodesCredentials();
    folder.keepSecured(Credentials.find(null).isPresent());
    List<String> command = new ArrayList<>();
    command.add(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
    command.addAll(isCrowded(settings) ? List.of("nice", "-n", LOW_PRIORITY) : List.of());
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(folder.local().flags(node, settings.address(node)));
    String usersOptions = System.getenv().getOrDefault(JAVA_OPTIONS, "");
    command.addAll(JvmFlags.forNode(memoryBytes(settings), cores(settings), usersOptions));
    command.addAll(
        Pattern.compile("\\s+")
            .splitAsStream(usersOptions)
            .filter(option -> !option.isEmpty())
            .toList());
    command.addAll(List.of("-cp", classPath(), MAIN_CLASS, "node"));
    command.addAll(List.of("--data", folder.data(node).toString(), "--id", "" + node));
    command.addAll(List.of("--listen", settings.address(node)));
    command.addAll(List.of("--log", folder.log(node).toString()));
    if (advertised.containsKey(node)) {
      command.addAll(List.of("--advertise", advertised.get(node)));
    }
    if (servesHttp(settings, node)) {
      command.addAll(List.of("--http", ClusterFolder.HOST + ":" + settings.httpPort(node)));
    }
    command.addAll(settings.created() ? join(settings, node) : List.of("--create"));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.log(node).toFile()));
    if (memoryBytes(settings) < HTTP_MEMORY_BYTES) {
      // By default the C library keeps free memory apart for each thread.
      builder.environment().put("MALLOC_ARENA_MAX", "1");
    }
    UsersFiles.createPrivate(folder.log(node));
    Process process = builder.start();
    children.put(node, process);
    try {
      Files.writeString(folder.local().pid(node), process.pid() + "\n");
    } catch (IOException _) {
      // A node starts on a full disk too, and a search finds it.
      found.put(node, process.toHandle());
    }
    return process.toHandle();
  }

  /** Whether a node that was started here has ended without an error, as one that has left does. */
  boolean hasEndedWell(int node) {
    Process child = children.get(node);
    // The handle knows of an exit a moment before its code is in.
    return child != null
        && !child.toHandle().isAlive()
        && child.onExit().join().exitValue() == 0
        && find(node).isEmpty();
  }

  /** So many busy processes would leave their own clients, and the shell, no processor time. */
  private static boolean isCrowded(Settings settings) {
    return settings.nodes().size() > CROWDED_NODES;
  }

  /** Linux may share time by session first, and then a process's own priority has no effect. */
  static void lowerSessionPriority(Settings settings, ProcessHandle process) {
    try {
      if (isCrowded(settings) && Files.isExecutable(SETSID)) {
        Files.writeString(Path.of("/proc/" + process.pid() + "/autogroup"), LOW_PRIORITY);
      }
    } catch (IOException _) {
      // The system has no such setting, or does not let this user change it so often.
    }
  }

  private static List<String> join(Settings settings, int node) {
    String seeds =
        settings.nodes().stream()
            .filter(other -> other != node)
            .limit(12)
            .map(settings::address)
            .collect(Collectors.joining(","));
    return seeds.isEmpty() ? List.of() : List.of("--join", seeds);
  }

  /** The launcher names a node's jars, since a tool that starts nodes has more. */
  private static String classPath() {
    String own = System.getProperty("java.class.path");
    return Stream.of(System.getProperty("blackboard.node.jars", own).split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** The end of a node's log, to show why it stopped. */
  String lastWords(int node) {
    try {
      String log = new String(Files.readAllBytes(folder.log(node)), StandardCharsets.UTF_8);
      List<String> lines = log.lines().filter(line -> !line.startsWith("\tat ")).toList();
      return String.join("\n  ", lines.subList(Math.max(0, lines.size() - 5), lines.size()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Stops nodes and waits until they are gone; one that takes over ten seconds is killed. */
  void stop(Collection<Integer> nodes, boolean kill) {
    search();
    List<Integer> running = nodes.stream().filter(node -> find(node).isPresent()).toList();
    if (!kill) {
      running.forEach(node -> find(node).ifPresent(ProcessHandle::destroy));
      awaitExit(running, Deadline.inSeconds(10));
    }
    running.forEach(node -> find(node).ifPresent(ProcessHandle::destroyForcibly));
    Deadline deadline = Deadline.inSeconds(60);
    awaitExit(running, deadline);
    // A process with a large heap holds its files for a while after it has ceased to run.
    Settings settings = folder.read();
    for (int node : running) {
      while (!isFree(settings.peerPort(node))) {
        if (!deadline.pause(10)) {
          throw new CommandException("node " + node + " does not stop; see " + folder.log(node));
        }
      }
    }
  }

  private void awaitExit(List<Integer> nodes, Deadline deadline) {
    for (int node : nodes) {
      while (find(node).isPresent() && !deadline.hasPassed()) {
        Deadline.sleep(10);
      }
    }
  }

  /** Sends a signal that Java has no call for, such as STOP or CONT. */
  void signal(int node, String signal) {
    long pid =
        find(node).orElseThrow(() -> new CommandException("node " + node + " is down")).pid();
    try {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().onExit().join();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
