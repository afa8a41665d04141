package blackboard.core.agent;

import blackboard.core.control.OperatorChanges;
import blackboard.core.control.Tree;
import blackboard.core.log.Storage;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * The jars of the spaces' present programs, on this node's disk. They travel down the tree like the
 * map, so a deploy costs the control group the same in a cluster of any size.
 */
final class Jars {
  private static final String PREFIX = "program-";

  private final Storage storage;
  private final AgentCalls calls;

  private final IntSupplier anyPeer;
  private final TreeSet<String> wanted = new TreeSet<>();
  private final TreeSet<String> fetching = new TreeSet<>();

  /** The wanted jars that are missing, each with whoever waits for it. */
  private final TreeMap<String, List<Consumer<Optional<byte[]>>>> missing = new TreeMap<>();

  Jars(Storage storage, AgentCalls calls, IntSupplier anyPeer) {
    this.storage = storage;
    this.calls = calls;

    this.anyPeer = anyPeer;
  }

  /** Starts to fetch the map's programs. */
  void want(ClusterMap map) {
    for (ClusterMap.Space space : map.spaces()) {
      String program = space.spec().program();
      if (wanted.add(program) && !storage.blobNames().contains(PREFIX + program)) {
        missing.put(program, new ArrayList<>());
        fetch(program);
      }
    }
  }

  /** Gives up the jars that neither the map on disk nor the newest one names. */
  void keepOnly(ClusterMap saved, ClusterMap newest) {
    TreeSet<String> kept = new TreeSet<>();
    saved.spaces().forEach(space -> kept.add(space.spec().program()));
    newest.spaces().forEach(space -> kept.add(space.spec().program()));
    wanted.retainAll(kept);

    for (String program : List.copyOf(missing.keySet())) {
      if (!kept.contains(program)) {
        deliver(program, Optional.empty());
      }
    }
  }

  void deleteUnwanted(Set<String> running) {
    TreeSet<String> kept = new TreeSet<>(wanted);
    kept.addAll(running);
    for (String name : storage.blobNames()) {
      if (name.startsWith(PREFIX) && !kept.contains(name.substring(PREFIX.length()))) {
        storage.deleteBlob(name);
      }
    }
  }

  /** Hands on a jar if it is on this disk. */
  void read(String program, Consumer<Optional<byte[]>> then) {
    storage.fetchBlob(PREFIX + program, then);
  }

  /** Hands on the jar of a program that has been replaced, if one look for it succeeds. */
  void find(String program, Consumer<Optional<byte[]>> then) {
    Consumer<byte[]> deliver =
        jar -> {
          storage.saveBlob(PREFIX + program, jar, () -> {});
          then.accept(Optional.of(jar));
        };
    Runnable askControl = () -> askControl(program, deliver, () -> then.accept(Optional.empty()));
    read(
        program,
        jar -> {
          if (jar.isPresent()) {
            then.accept(jar);
          } else {
            askNode(anyPeer.getAsInt(), program, deliver, askControl);
          }
        });
  }

  /** Hands on a jar once it is here, or nothing if no space has it as its program. */
  void get(String program, Consumer<Optional<byte[]>> then) {
    read(
        program,
        jar -> {
          if (jar.isPresent() || !wanted.contains(program)) {
            then.accept(jar);
          } else {
            missing.computeIfAbsent(program, _ -> new ArrayList<>()).add(then);
            fetch(program);
          }
        });
  }

  void beat() {
    List.copyOf(missing.keySet()).forEach(this::fetch);
  }

  private void fetch(String program) {
    if (!fetching.add(program)) {
      return;
    }
    Runnable giveUp = () -> fetching.remove(program);
    Consumer<byte[]> accept = jar -> accept(program, jar);
    Runnable askPeer = () -> askNode(anyPeer.getAsInt(), program, accept, giveUp);
    if (calls.upstream() == Tree.ROOT) {
      askControl(program, accept, askPeer);
    } else {
      askNode(calls.upstream(), program, accept, askPeer);
    }
  }

  private void askNode(int node, String program, Consumer<byte[]> then, Runnable otherwise) {
    if (node == Tree.ROOT) {
      otherwise.run();
      return;
    }
    calls.node(
        node,
        new NodeRequest.GetJar(program),
        reply -> {
          if (reply instanceof NodeReply.Jar(byte[] jar)
              && OperatorChanges.nameOf(jar).equals(program)) {
            then.accept(jar);
          } else {
            otherwise.run();
          }
        });
  }

  private void askControl(String program, Consumer<byte[]> then, Runnable otherwise) {
    calls.report(
        new ControlRequest.GetJar(program),
        reply -> {
          if (reply instanceof ControlReply.Jar(byte[] jar)
              && OperatorChanges.nameOf(jar).equals(program)) {
            then.accept(jar);
          } else {
            otherwise.run();
          }
        });
  }

  private void accept(String program, byte[] jar) {
    fetching.remove(program);
    if (wanted.contains(program)) {
      storage.saveBlob(PREFIX + program, jar, () -> {});
    }
    deliver(program, Optional.of(jar));
  }

  private void deliver(String program, Optional<byte[]> jar) {
    var waiters = missing.remove(program);
    if (waiters != null) {
      waiters.forEach(waiter -> waiter.accept(jar));
    }
  }
}
