package blackboard.core.host;

import blackboard.core.log.FolderNote;
import blackboard.core.log.Storage;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Remembers, across restarts, which other nodes were asked to stop and have not been back. Unlike
 * one that has died, such a node is likely to return with its witness. No safety rests on this.
 */
final class PlannedStops {
  @Since(5)
  record Stopped(List<Integer> nodes) {}

  private static final FolderNote<Stopped> NOTE = new FolderNote<>(-7, Codec.of(Stopped.class));

  private final Storage storage;
  private final Owner owner;
  private final Set<Integer> nodes = new TreeSet<>();

  PlannedStops(Storage storage, Owner owner) {
    this.storage = storage;
    this.owner = owner;
    NOTE.read(storage).ifPresent(saved -> nodes.addAll(saved.nodes()));
  }

  boolean contains(int node) {
    return nodes.contains(node);
  }

  void add(int node) {
    nodes.removeIf(earlier -> owner.address(earlier).isEmpty());
    nodes.add(node);
    save();
  }

  void remove(int node) {
    if (nodes.remove(node)) {
      save();
    }
  }

  private void save() {
    NOTE.write(storage, new Stopped(List.copyOf(nodes)));
  }
}
