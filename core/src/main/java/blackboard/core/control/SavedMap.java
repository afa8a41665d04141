package blackboard.core.control;

import blackboard.core.log.Recovery;
import blackboard.core.log.Storage;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.control.ClusterMap;
import java.util.Optional;

/** A node's copy of the map on disk, from which it restarts without the control group. */
public final class SavedMap {
  private static final String NAME = "map";

  private SavedMap() {}

  static Optional<ClusterMap> read(Storage storage) {
    return storage.readBlob(NAME).map(SavedMap::decode);
  }

  private static ClusterMap decode(byte[] bytes) {
    var in = new Input(bytes);
    return Codec.of(StoredMap.class).read(in).with(StoredMap.rollAfter(in));
  }

  static void write(Storage storage, ClusterMap map, Runnable done) {
    storage.saveBlob(NAME, Codec.of(ClusterMap.class).encode(map), done);
  }

  /** Whether the folder is that of a cluster's only node, so that no peer could repair it. */
  public static boolean showsLoneNode(Recovery folder) {
    return folder
        .readBlob(NAME)
        .map(SavedMap::decode)
        .filter(map -> map.members().size() == 1)
        .isPresent();
  }
}
