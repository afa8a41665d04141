package blackboard.core.agent;

import blackboard.core.control.StoredMap;
import blackboard.core.log.Identity;
import blackboard.core.log.Recovery;
import blackboard.core.log.Storage;
import blackboard.core.raft.Saved;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A node's copy of the map on disk, from which it restarts without the control group. */
public final class SavedMap {
  private static final String NAME = "map";

  /** A file of this name says that the node is some group's only voter, whatever the map wants. */
  private static final String LONE = "lone";

  private SavedMap() {}

  static Optional<ClusterMap> read(Storage storage) {
    return storage.readBlob(NAME).map(SavedMap::decode);
  }

  /** The map in a folder that no node has opened yet. */
  public static Optional<ClusterMap> read(Recovery folder) {
    return folder.readBlob(NAME).map(SavedMap::decode);
  }

  /** The cluster that a folder belongs to, and its node's stay there. */
  public record Owner(long cluster, Incarnation stay) {}

  /** Whose such a folder is. If its log does not say, its map may have a member at the address. */
  public static Optional<Owner> ownerOf(Recovery folder, String address) {
    return folder
        .identity()
        .map(it -> new Owner(it.cluster(), SavedIncarnation.read(folder, it.node()).self()))
        .or(() -> read(folder).flatMap(map -> ownerAt(address, map)));
  }

  private static Optional<Owner> ownerAt(String address, ClusterMap map) {
    return map.members().stream()
        .filter(member -> member.address().equals(address))
        .map(Member::id)
        .map(id -> new Incarnation(id, map.roll().since(id), address, List.of(), map.version()))
        .map(stay -> new Owner(map.cluster(), stay))
        .findFirst();
  }

  private static ClusterMap decode(byte[] bytes) {
    var in = new Input(bytes);
    return Codec.of(StoredMap.class).read(in).withRest(in);
  }

  static void write(Storage storage, ClusterMap map, Runnable done) {
    storage.saveBlob(NAME, Codec.of(ClusterMap.class).encode(map), done);
  }

  /** It is kept outside the log, since it is wanted when that is damaged. */
  static void markLone(Storage storage, boolean lone) {
    if (lone == storage.blobNames().contains(LONE)) {
      return;
    }
    if (lone) {
      storage.saveBlob(LONE, new byte[0], () -> {});
    } else {
      storage.deleteBlob(LONE);
    }
  }

  /**
   * Whether the folder may hold a group's only replica, which no peer could repair. Without a map,
   * it may unless the node has been told of others.
   */
  public static boolean showsLoneNode(Recovery folder, boolean hasSeeds) {
    int self = folder.identity().map(Identity::node).orElse(0);
    return folder.blobNames().contains(LONE)
        || read(folder)
            .map(map -> map.members().size() == 1 || placesAlone(map, self))
            .orElse(self != 0 && !hasSeeds);
  }

  /**
   * What the folder has lost that no peer can give back. If the node starts all the same, its
   * groups go on in their next era.
   */
  public static Optional<String> noteFinalLoss(Recovery folder, boolean hasSeeds) {
    if (folder.isMerelyOld() && hasSeeds) {
      // It may be from before the cluster grew. It leads nothing until its seeds have answered.
      return Optional.empty();
    }
    Optional<String> loss = folder.loss().filter(_ -> showsLoneNode(folder, hasSeeds));
    loss.ifPresent(_ -> folder.beginEra(Saved::inNextEra));
    return loss;
  }

  /** The others may be gone from the group long before they are gone from the map. */
  static boolean placesAlone(ClusterMap map, int node) {
    List<Placement> placements = new ArrayList<>();
    map.forEachGroup((_, placement) -> placements.add(placement));
    return placements.stream().anyMatch(it -> it.replicas().equals(List.of(node)));
  }
}
