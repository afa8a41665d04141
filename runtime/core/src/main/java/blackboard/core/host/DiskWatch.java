package blackboard.core.host;

import static blackboard.core.limits.HostTimings.HUNG_DISK_MILLIS;
import static blackboard.core.limits.HostTimings.LONG_HUNG_DISK_MILLIS;
import static blackboard.core.limits.HostTimings.PROBE_DISK_MILLIS;

import blackboard.core.log.Storage;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.Vitals;
import java.util.List;
import java.util.Optional;

/** Finds out whether this node's disk hangs, and whether its partners' disks do too. */
final class DiskWatch {
  /** A longer wait is told in every beat, and has idle partners try their own disks. */
  private static final int NEWS_MILLIS = HUNG_DISK_MILLIS / 8;

  /** A partner's disk works if it syncs in this part of the time that this one has hung. */
  private static final int FASTER_FACTOR = 4;

  private final Links links;
  private final Storage storage;
  private int sinceProbeMillis;
  private boolean partnerWaited;

  DiskWatch(Links links, Storage storage) {
    this.links = links;
    this.storage = storage;
  }

  void tick(int millis) {
    storage.tick(millis);
    long waitMillis = storage.logStallMillis();
    links.announceSyncWait(
        waitMillis < NEWS_MILLIS ? 0 : Math.clamp(waitMillis, 0, Integer.MAX_VALUE));
    boolean partnerWaits = links.knowsOfASyncOver(NEWS_MILLIS);
    sinceProbeMillis += millis;
    if (sinceProbeMillis >= PROBE_DISK_MILLIS || (partnerWaits && !partnerWaited)) {
      sinceProbeMillis = 0;
      storage.probe();
    }
    partnerWaited = partnerWaits;
  }

  /** Says so, in words for a user, if the disk hangs. */
  Optional<String> hang() {
    if (hungMillis() == 0) {
      return Optional.empty();
    }
    return storage
        .noRoom()
        .or(() ->
            Optional.of(
                "its disk has finished no write for %d s; check it"
                    .formatted(hungMillis() / 1000)));
  }

  /**
   * The same, unless most partners are slow too. Shared storage stalls every node at once, and so
   * may a load, and then none could take over from another.
   */
  Optional<String> hangsAlone() {
    return hang()
        .filter(_ -> {
          List<Vitals> partners = links.vitalsOfPartners();
          long working =
              partners.stream()
                  .filter(it -> (long) FASTER_FACTOR * it.syncMillis() < hungMillis())
                  .count();
          return working > 0 && 2 * working >= partners.size();
        });
  }

  /** How long the disk has hung, or 0 if no wait has been long enough to call it that. */
  private long hungMillis() {
    long logMillis = storage.logStallMillis();
    long longestMillis = Math.max(logMillis, storage.choreStallMillis());
    // Where beats are slow, it takes longer to hear that the partners wait too.
    int leastMillis = HUNG_DISK_MILLIS + (links.beatsSlowly() ? 2 * links.beatMillis() : 0);
    return logMillis >= leastMillis || longestMillis >= LONG_HUNG_DISK_MILLIS ? longestMillis : 0;
  }
}
