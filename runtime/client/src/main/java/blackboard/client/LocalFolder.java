package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.Envelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Says which cluster a local cluster's folder stands for. Its addresses alone do not: two folders
 * often have the same ports, and a copy of a folder has the same id too.
 */
@Internal
public record LocalFolder(Path path) {
  /** One {@code host:port} a line. */
  public static final String ADDRESSES = "addresses";

  /** The cluster's id. A folder has none until this release has started one of its nodes. */
  public static final String ID = "id";

  /** No cluster has this id, since all are odd. */
  private static final long NO_CLUSTER = 2;

  private static final String MARK = "-Dblackboard.node=";
  private static final String ADDRESS_MARK = "-Dblackboard.node.address=";

  boolean exists() {
    return Files.exists(path.resolve(ADDRESSES));
  }

  List<String> addresses() {
    return lines(ADDRESSES);
  }

  public OptionalLong id() {
    try {
      return Files.exists(path.resolve(ID))
          ? lines(ID).stream().mapToLong(Long::parseLong).findFirst()
          : OptionalLong.empty();
    } catch (NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  /** The cluster that calls on behalf of this folder must name. */
  public long cluster() {
    if (!Files.exists(path.resolve("cluster.json")) || runsANode()) {
      return id().orElse(Envelope.ANY_CLUSTER);
    }
    // Its nodes may have been started by hand, or be about to start.
    return anotherFolderHasItsPorts() ? NO_CLUSTER : id().orElse(NO_CLUSTER);
  }

  /** The same for a client that outlives the folder. */
  long clusterIfReadable() {
    try {
      return cluster();
    } catch (Refused _) {
      return NO_CLUSTER;
    }
  }

  private boolean runsANode() {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("node-\\d{1,9}\\.pid"))
          .anyMatch(name -> process(Integer.parseInt(name.replaceAll("\\D", ""))).isPresent());
    } catch (IOException e) {
      throw unreadable(path, e);
    }
  }

  /** Whether a node of another folder, which may be a copy of this one, has one of its ports. */
  public boolean anotherFolderHasItsPorts() {
    List<String> flags = addresses().stream().map(each -> ADDRESS_MARK + each + " ").toList();
    return ProcessHandle.allProcesses()
        .filter(process ->
            process
                .info()
                .commandLine()
                .filter(line -> line.contains(MARK) && !line.contains(marks()))
                .filter(line -> flags.stream().anyMatch(line::contains))
                .isPresent())
        .anyMatch(LocalFolder::sharesOurPorts);
  }

  /** Each of Linux's network namespaces has its own ports, and its own list of devices. */
  private static boolean sharesOurPorts(ProcessHandle process) {
    try {
      return Files.isSameFile(
          Path.of("/proc/self/net/dev"), Path.of("/proc/" + process.pid() + "/net/dev"));
    } catch (IOException _) {
      return process.isAlive();
    }
  }

  /**
   * The first flags of a node's JVM, so that a reused process id is never taken for the node. Of
   * another process's command line the JDK shows only the beginning.
   */
  public List<String> flags(int node, String address) {
    return List.of(marks() + node, ADDRESS_MARK + address);
  }

  private String marks() {
    try {
      return MARK + path.toRealPath().resolve("node-");
    } catch (IOException e) {
      throw unreadable(path, e);
    }
  }

  public Path pid(int node) {
    return path.resolve("node-" + node + ".pid");
  }

  /** The process that was started for a node of this folder, if it runs. */
  public Optional<ProcessHandle> process(int node) {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pid(node)).strip()))
          .filter(process -> isNode(process, node));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  public boolean isNode(ProcessHandle process, int node) {
    return process.info().commandLine().orElse("").contains(marks() + node + " ");
  }

  /** The running nodes of this folder by id, whatever the pid files say. */
  public Map<Integer, ProcessHandle> processes() {
    Pattern node = Pattern.compile("/java " + Pattern.quote(marks()) + "(\\d{1,9}) ");
    Map<Integer, ProcessHandle> found = new HashMap<>();
    ProcessHandle.allProcesses()
        .forEach(process -> {
          Matcher line = node.matcher(process.info().commandLine().orElse(""));
          if (line.find()) found.put(Integer.parseInt(line.group(1)), process);
        });
    return found;
  }

  private List<String> lines(String name) {
    try {
      return Files.readAllLines(path.resolve(name)).stream()
          .filter(line -> !line.isBlank())
          .toList();
    } catch (IOException e) {
      throw unreadable(path.resolve(name), e);
    }
  }

  private static Refused unreadable(Path file, IOException cause) {
    return new Refused(Reason.INVALID, "cannot read " + file + ": " + cause.getMessage());
  }
}
