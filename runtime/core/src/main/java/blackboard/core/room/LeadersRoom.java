package blackboard.core.room;

import blackboard.core.engine.Room;
import blackboard.core.machine.Allowance;
import blackboard.core.machine.Leadership;
import java.util.Optional;

/** A follower cannot refuse an entry, so a leader has only the room that all its replicas have. */
public final class LeadersRoom implements Room {
  private final Surroundings node;
  private final Leadership leadership;
  private final Footprint footprint;

  public LeadersRoom(Surroundings node, Leadership leadership, Footprint footprint) {
    this.node = node;
    this.leadership = leadership;
    this.footprint = footprint;
  }

  @Override
  public long freeBytes() {
    return leftForTasks(allowance().quotaBytes());
  }

  @Override
  public long freeBytesWithSpare() {
    return leftForTasks(allowance().spareBytes());
  }

  @Override
  public void charge(long bytes) {
    footprint.setSize(footprint.sizeBytes() + bytes);
  }

  /** Charges for a client's write, or says why there is no room for it. */
  Optional<String> admit(long bytes) {
    if (nodeFull().isPresent() || footprint.sizeBytes() + bytes > allowance().quotaBytes()) {
      return Optional.of(whyNot());
    }
    charge(bytes);
    return Optional.empty();
  }

  /** What the partitions that send here have to know. */
  public Pressure pressure() {
    Allowance allowance = allowance();
    long sizeBytes = footprint.sizeBytes();
    if (sizeBytes > allowance.mostBytes()) {
      return Pressure.NO_ROOM;
    }
    return sizeBytes > allowance.spareBytes() ? Pressure.NO_SPARE : Pressure.NONE;
  }

  /** What is shortest of room, in words for a user. */
  public String whyNot() {
    int follower = allowance().node();
    return nodeFull()
        .orElseGet(() ->
            follower == 0
                ? footprint.quota.reason()
                : "node %d holds a replica, and its memory is full; take tuples out, add a node or raise -Xmx"
                    .formatted(follower));
  }

  private Optional<String> nodeFull() {
    Optional<String> own = node.full();
    return own.isPresent() ? own : leadership.followerFull();
  }

  private Allowance allowance() {
    return footprint.allowance().and(leadership.followersAllow());
  }

  private long leftForTasks(long allowedBytes) {
    return nodeFull().isPresent()
        ? 0
        : allowedBytes - footprint.sizeBytes() - footprint.quota.comingBytes.get();
  }
}
