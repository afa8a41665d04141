package blackboard.core.agent;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import blackboard.core.log.Storage;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The numbers of the versions that this node's replicas keep for scans and backups. The replay at a
 * start makes each version since the last checkpoint again, and must be told which to keep.
 */
public final class SavedPins {
  @Since(6)
  record Pinned(Group group, long version) {}

  @Since(6)
  record All(List<Pinned> pinned) {}

  private static final String BLOB = "pins";
  private static final Codec<All> CODEC = Codec.of(All.class);

  private final Storage storage;
  private final Map<Group, List<Long>> atStart;
  private All saved;
  private boolean isSaving;

  /** Reads the folder, which blocks. So a node that joins anew goes on with the one it has. */
  public SavedPins(Storage storage) {
    this.storage = storage;
    saved = storage.readBlob(BLOB).map(CODEC::decode).orElse(new All(List.of()));
    atStart =
        saved.pinned.stream()
            .collect(groupingBy(Pinned::group, TreeMap::new, mapping(Pinned::version, toList())));
  }

  /** What a group had pinned when the node stopped. */
  List<Long> take(Group group) {
    return Objects.requireNonNullElse(atStart.remove(group), List.of());
  }

  void save(List<Pinned> pinned) {
    // A file that waits for room would make the node unfit.
    if (!isSaving && !pinned.equals(saved.pinned) && storage.full().isEmpty()) {
      isSaving = true;
      saved = new All(pinned);
      storage.saveBlob(BLOB, CODEC.encode(saved), () -> isSaving = false);
    }
  }
}
