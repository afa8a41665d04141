package blackboard.node.process;

import blackboard.core.agent.SavedMap;
import blackboard.core.health.Health;
import blackboard.core.log.Disk;
import blackboard.core.log.PartlyReadableDisk;
import blackboard.core.log.Recovery;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.MemberStanding;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads a data folder past files that the disk will not give back. A bad sector looks just like an
 * error that will pass, and that may be striking every node at once. So the node stays away, as if
 * dead, until the others show that it is a member and that they hold everything.
 */
final class UnreadableFiles {
  private static final int LEAST_TRIES = 3;
  private static final int MOST_TRIES = 30;

  /** Finds the state of a cluster, given the addresses that the folder knows of. */
  interface Inquiry {
    Optional<Health> ask(long cluster, List<String> addresses);
  }

  private UnreadableFiles() {}

  /** Blocks until the folder can be read, pausing so long between two tries. */
  static Recovery recover(
      Disk disk, String address, Inquiry others, Duration pause, Consumer<String> log) {
    for (int tries = 1; ; tries++) {
      UncheckedIOException failure;
      try {
        return read(disk);
      } catch (UncheckedIOException e) {
        failure = e;
      }
      var partly = new PartlyReadableDisk(disk);
      Recovery readable = read(partly);
      String fault =
          partly.failures().stream()
              .findFirst()
              .orElse(String.valueOf(Objects.requireNonNull(failure.getCause()).getMessage()));
      Optional<String> objection =
          tries < LEAST_TRIES || partly.failures().isEmpty()
              ? Optional.of("the error may pass")
              : objection(readable, address, others);
      if (objection.isEmpty() && tries < MOST_TRIES) {
        log.accept(
            "%s; the other nodes will repair that, and what was there is kept as %s"
                .formatted(fault, String.join(", ", partly.setAside())));
      } else if (tries >= MOST_TRIES || !sleep(pause)) {
        throw new RunningNode.StoppedException(
            ("%s; the folder is left as it is, since %s. Mend that or the disk, and start this node"
                    + " again. If the file is lost for good, move it out of the folder first")
                .formatted(fault, objection.orElse("the errors go on")));
      } else if (tries == 1) {
        log.accept(fault + "; trying again");
      }
    }
  }

  private static Recovery read(Disk disk) {
    var found = new Recovery(disk);
    found.blobNames().forEach(found::readBlob);
    return found;
  }

  /** Why the unreadable files might hold the only copy of something, if they might. */
  private static Optional<String> objection(Recovery folder, String address, Inquiry others) {
    SavedMap.Owner owner = SavedMap.ownerOf(folder, address).orElse(null);
    if (owner == null) {
      return Optional.of("the rest does not say which node it belongs to");
    }
    List<String> addresses =
        SavedMap.read(folder).map(ClusterMap::members).orElse(List.of()).stream()
            .map(Member::address)
            .toList();
    Health health = others.ask(owner.cluster(), addresses).orElse(null);
    if (health == null) {
      return Optional.of("no other node answers");
    }
    ClusterMap map = health.map();
    int node = owner.stay().node();
    if (owner.stay().standingIn(map) != MemberStanding.MEMBER
        || map.member(node).isEmpty()
        || map.roll().isRemoved(node)) {
      return Optional.of("it is no member's, and may hold what the cluster has lost");
    }
    return health.groups().stream()
        .filter(group -> !group.survives(List.of(node)))
        .findFirst()
        .map(group -> map.describe(group.group()) + " has no current majority without it");
  }

  /** Returns false if interrupted. */
  private static boolean sleep(Duration time) {
    try {
      Thread.sleep(time);
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
