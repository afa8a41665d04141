package blackboard.core.agent;

import blackboard.core.log.Storage;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The numbers of the versions that this node's replicas keep for scans. A checkpoint holds those
 * that were pinned before it, and a replay must be told which of the later ones to keep.
 */
final class SavedPins {
  private static final String NAME = "pins";

  record Pinned(Group group, List<Long> versions) {}

  record All(List<Pinned> groups) {}

  private static final Codec<All> CODEC = Codec.of(All.class);

  private final Storage storage;
  private final TreeMap<Group, List<Long>> atStart = new TreeMap<>();
  private All saved;
  private boolean isSaving;

  SavedPins(Storage storage) {
    this.storage = storage;
    saved = storage.readBlob(NAME).map(CODEC::decode).orElse(new All(List.of()));
    saved.groups.forEach(each -> atStart.put(each.group, each.versions));
  }

  /** What a group had pinned when the node stopped. */
  List<Long> take(Group group) {
    List<Long> versions = atStart.remove(group);
    return versions == null ? List.of() : versions;
  }

  void save(SortedMap<Group, List<Long>> pinned) {
    var groups = new ArrayList<Pinned>();
    pinned.forEach((group, versions) -> {
      if (!versions.isEmpty()) {
        groups.add(new Pinned(group, versions));
      }
    });
    if (!isSaving && !groups.equals(saved.groups)) {
      isSaving = true;
      saved = new All(groups);
      storage.saveBlob(NAME, CODEC.encode(saved), () -> isSaving = false);
    }
  }
}
