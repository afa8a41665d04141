package blackboard.core.host;

import blackboard.core.limits.HostTimings;
import blackboard.core.log.Storage;
import blackboard.core.mesh.Durations;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.Loop;
import blackboard.core.mesh.Vitals;
import blackboard.wire.memory.Account;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds out whether this node limps, by comparing its links, disk and processor with those of its
 * partners. A run waits for its slowest leader, whereas no commit waits for the slowest follower,
 * so a node that limps leads nothing. It is judged against the median, so a load that slows every
 * node moves nothing.
 */
final class Checkup {
  /**
   * A node this busy is slowed by its own work, which the planner shares out, and has no time for
   * another's.
   */
  private static final int BUSY_PERCENT = 70;

  /** Leads that take so many thousandths of a core are light. */
  private static final int LIGHT_WORK = 100;

  /** A smaller loss makes light leads later by tens of milliseconds at most. */
  private static final int BEARABLE_STOLEN_PERCENT = 45;

  private final Loop loop;
  private final Links links;
  private final Storage storage;
  private final Account memory;
  private final Owner owner;
  private final Supplier<IntStream> workOfLeads;
  private final Limp limp = new Limp();
  private final Durations syncs = new Durations();
  private boolean wasStarved;
  private boolean syncing;
  private long syncNanos;
  private int lastSyncMillis;
  private long startNanos;
  private int tickedMillis;
  private long upMillis;
  private int openedReplicas;
  private int loadedReplicas;

  Checkup(
      Loop loop,
      Links links,
      Storage storage,
      Account memory,
      Owner owner,
      Supplier<IntStream> workOfLeads) {
    this.workOfLeads = workOfLeads;
    this.memory = memory;
    this.loop = loop;
    this.links = links;
    this.storage = storage;
    this.owner = owner;
    startNanos = loop.nanos();
  }

  /** How this node is slow, in words for a user, while it limps. */
  Optional<String> ailment() {
    return limp.ailment();
  }

  boolean limpsForTheft() {
    return limp.isForTheft();
  }

  boolean isFitToLead() {
    return ailment().isEmpty() && canSaveMap();
  }

  /** The groups of a node that cannot would never hear of a move or a revision. */
  boolean canSaveMap() {
    return !storage.hasNoRoomForBlob();
  }

  /** A replica has opened. The result is to be run once its machine has loaded. */
  Runnable beginLoading() {
    openedReplicas++;
    return () -> loadedReplicas++;
  }

  /** Returns whether there is a new verdict. */
  boolean tick(int millis) {
    // Hundreds of nodes on one machine are all slow in turn, and none could relieve another.
    if (links.isCrowded() && isFitToLead()) {
      return false;
    }
    timeASync();
    tickedMillis += millis;
    if (loop.nanos() - startNanos < periodMillis() * 1_000_000L) {
      return false;
    }
    examine();
    noteStarvation();
    startNanos = loop.nanos();
    tickedMillis = 0;
    return true;
  }

  private void noteStarvation() {
    if (wasStarved != (links.slowdown() > 1)) {
      wasStarved = !wasStarved;
      owner.note(
          wasStarved
              ? "this node and its partners wait for cores, so it beats and gives up more slowly"
              : "this node beats at its usual pace again");
    }
  }

  private int periodMillis() {
    return HostTimings.CHECKUP_MILLIS * Math.ceilDiv(links.slowdown(), 2);
  }

  /** It only joins a sync that is due anyway. */
  private void timeASync() {
    if (syncing) {
      syncs.add(loop.nanos() - syncNanos);
    } else if (storage.unsyncedBytes() > 0) {
      syncing = true;
      syncNanos = loop.nanos();
      storage.sync(() -> {
        syncing = false;
        syncs.add(loop.nanos() - syncNanos);
        lastSyncMillis = (int) ((loop.nanos() - syncNanos) / 1_000_000);
      });
    }
  }

  /**
   * An idle virtual machine loses a little at each waking. And in a large cluster some machine is
   * always losing time (journal/a-thousand-nodes-at-full-load.md).
   */
  private boolean bears(Processor processor) {
    boolean isLight =
        owner.isLargeCluster() && ailment().isEmpty() && workOfLeads.get().sum() < LIGHT_WORK;
    return (processor.isIdle() || isLight) && processor.stolenPercent() < BEARABLE_STOLEN_PERCENT;
  }

  private void examine() {
    List<Links.Partner> partners = links.takePartners();
    Processor processor = owner.processor(periodMillis());
    int roundTrip = Comparison.roundTripMillis(partners);
    int sync = syncs.takeMedian().orElse(0);
    // Late ticks show what the system's count of waiting does not: a throttled or stopped process.
    int stretch =
        Math.clamp(
            (loop.nanos() - startNanos) / 10_000 / tickedMillis,
            processor.stretchPercent(),
            Integer.MAX_VALUE);
    int stolen = processor.stolenPercent();
    boolean busy = 100 * processor.busyPercent() >= BUSY_PERCENT * (100 - stolen);
    Optional<String> before = ailment();
    int felt = bears(processor) ? 0 : stolen;
    var comparison =
        new Comparison(
            new Vitals(roundTrip, sync, stretch, false, false, felt, 0, 0), busy, partners);
    links.noteSharedStretch(Math.min(processor.stretchPercent(), comparison.usualStretchPercent()));
    limp.note(comparison.symptom(), comparison.isHalfwayToASymptom());
    if (before.isPresent() != ailment().isPresent()) {
      owner.note(
          ailment()
              .map(how -> "this node is slow, and hands over what it leads: " + how)
              .orElse("this node is no longer slow"));
    }
    upMillis += periodMillis();
    // A replica whose group has no leader never finishes loading.
    boolean isLoaded =
        (openedReplicas > 0 && loadedReplicas == openedReplicas)
            || upMillis >= HostTimings.LOADING_MILLIS;
    boolean takesLeads =
        limp.isWell() && isFitToLead() && !busy && isLoaded && memory.hasRoomToLeadAll();
    // A sync that has only just begun, or none at all, must not make a partner's disk seem slow.
    int toldSync = Math.max(sync, lastSyncMillis);
    links.announce(
        new Vitals(
            roundTrip,
            toldSync,
            stretch,
            ailment().isPresent(),
            takesLeads,
            stolen,
            (int) workOfLeads.get().filter(work -> work != 0).count(),
            owner.cores()));
  }
}
