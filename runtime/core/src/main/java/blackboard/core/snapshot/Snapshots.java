package blackboard.core.snapshot;

import blackboard.core.ledger.EntryHeader;
import blackboard.core.ledger.LifeAfterLoss;
import blackboard.core.ledger.Regrouped;
import blackboard.core.ledger.TierMeta;
import blackboard.core.machine.Caller;
import blackboard.core.progress.Phase;
import blackboard.core.room.OldStateBudget;
import blackboard.core.store.HeldState;
import blackboard.core.store.HeldStates;
import blackboard.core.store.Purpose;
import blackboard.core.store.Store;
import blackboard.core.verbs.Refusal;
import blackboard.wire.memory.Account;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The closed versions that one replica can serve. Readers' threads share it with the replica's. */
public final class Snapshots {
  public static final int USUALLY_KEPT = 3;
  private static final int MAX_KEPT = 512;

  private static final long KEEP_NANOS = Timings.KEEP_VERSION_MILLIS * 1_000_000;

  private record Recent(Snapshot snapshot, long closedNanos) {}

  private final LongSupplier nanos;
  private final HeldStates held;
  private final OldStateBudget budget;
  private final TreeMap<Long, Recent> recent = new TreeMap<>();
  private final Pins pins;

  /** The versions that were pinned before a restart, and that the replay has yet to reach. */
  private final TreeSet<Long> expected = new TreeSet<>();

  /** How many runs it may have left that later tiers have not, and that nobody has read yet. */
  private volatile int ahead;

  private final EarlyReads early;
  private long newestClosed = -1;

  /** How many versions, beside those ahead, readers cannot do without. */
  private int lastCount = 1;

  private Purpose lastPurpose = Purpose.ONLY_VERSION;

  /** The state on leaving the version that is not closed yet, if this replica saw that happen. */
  private @Nullable HeldState left;

  public Snapshots(
      LongSupplier nanos, HeldStates held, OldStateBudget budget, Account memory, int ahead) {
    this.ahead = ahead;
    this.pins = new Pins(memory, this::leaveToPins);
    this.early = new EarlyReads(memory);
    this.nanos = nanos;
    this.held = held;
    this.budget = budget;
  }

  /** For a space that has gained tiers. */
  public void allowAhead(int runs) {
    ahead = runs;
  }

  /** Notes a committed entry that moves the replica on from its live state. */
  public synchronized void passed(Store before, EntryHeader from, EntryHeader to) {
    if (LifeAfterLoss.of(before).step() != LifeAfterLoss.Step.BEGUN) {
      // A new life begins. The lost history may have closed these versions with other rows.
      forgetAll();
      reach(to.closed());
      return;
    }
    if (to.closed() > from.closed() && from.closed() < from.version() - 1) {
      HeldState closing = left;
      left = null;
      if (closing != null) {
        add(from.version() - 1, closing, before);
      }
    }
    if (to.closed() >= from.version()) {
      add(from.version(), held.hold(before, lastPurpose), null);
    } else if (to.version() > from.version()) {
      forgetLeft();
      left = held.hold(before, lastPurpose);
    }
    reach(to.closed());
  }

  /** Lets go of every version, pinned or not. */
  public synchronized void forgetAll() {
    keepOnlyPinned();
    pins.releaseAll();
  }

  /** For when an image is about to replace the replica's state, and will share nothing with it. */
  public synchronized void keepOnlyPinned() {
    forgetLeft();
    keepNewest(0);
  }

  /** Notes that the replica has a new state without having seen how it came about. */
  public synchronized void restored(Store live, Phase phase, long firstVersion) {
    if (!phase.isAdmitted()
        && phase.closed() >= firstVersion
        && TierMeta.isAsRunLeftIt(live, phase)) {
      add(phase.closed(), held.hold(live, lastPurpose), null);
    }
    reach(phase.closed());
  }

  private void reach(long closed) {
    if (closed > newestClosed) {
      pins.outdate(newestClosed, nanos.getAsLong());
      newestClosed = closed;
      expected.headSet(closed, true).clear();
      early.reach(closed);
    }
  }

  /**
   * Puts off a client's read of a version that has not closed here, until it has or for a moment.
   * False if the read should run now.
   */
  public boolean holdIfEarly(long version, Caller caller, int sizeBytes, Runnable read) {
    return early.hold(version, caller, sizeBytes, read);
  }

  /** The version that answers a read here: its own, or an earlier one that has the same rows. */
  public synchronized long versionFor(Request.Read read) {
    return read instanceof Request.Fetch fetch
            && fetch.sameFrom() <= newestClosed
            && newestClosed < fetch.version()
            && find(newestClosed) != null
        ? newestClosed
        : read.version();
  }

  synchronized long newestClosed() {
    return newestClosed;
  }

  synchronized Snapshot get(long version) {
    Snapshot snapshot = find(version);
    if (snapshot != null) {
      return snapshot;
    }
    throw version > newestClosed
        ? new Refusal(Reply.Why.NOT_YET, "this replica has not reached version " + version)
        : new Refusal(
            Reply.Why.DROPPED, "version " + version + " is no longer kept; read a newer one");
  }

  public synchronized @Nullable Snapshot find(long version) {
    Recent kept = recent.get(version);
    return kept != null ? kept.snapshot : pins.find(version);
  }

  public synchronized void pin(long version, long holder, long millis) {
    if (millis <= 0) {
      pins.release(holder);
    } else {
      pins.pin(get(version), holder, millis, nanos.getAsLong());
    }
  }

  synchronized boolean hasPin(long holder) {
    return pins.of(holder) != null;
  }

  /** Whether a holder has long left its pin before a version. Time without a later one is free. */
  synchronized boolean hasStayedBefore(long holder, long version, long millis) {
    Pins.Pin pin = pins.of(holder);
    return pin != null
        && pin.version() < version
        && pins.idleNanos(pin, nanos.getAsLong()) > millis * 1_000_000;
  }

  /** The versions that should outlast a restart, in their order. */
  public synchronized List<Long> longPinned() {
    return Stream.concat(pins.longPinned(), expected.stream()).distinct().sorted().toList();
  }

  /** Notes what {@link #longPinned} said before a restart. */
  public synchronized void expect(List<Long> versions) {
    expected.addAll(versions);
  }

  /** Gives back what the pins have charged. */
  public synchronized void close() {
    pins.close();
    early.close();
  }

  /**
   * Lets go of what nobody should need.
   *
   * @param kept how many versions stay however old they are
   */
  public synchronized void trim(int kept) {
    long now = nanos.getAsLong();
    keepNewest(MAX_KEPT);
    while (recent.size() > kept + ahead
        && (now - recent.firstEntry().getValue().closedNanos > KEEP_NANOS
            || (recent.size() > USUALLY_KEPT + ahead && budget.hasTooManySpare()))) {
      dropOldest();
    }
    pins.releaseExpired(now);
  }

  /**
   * Lets go of all but the usual few and the pinned, however lately this replica saw them close.
   */
  public synchronized void keepOnlyNewest() {
    keepNewest(USUALLY_KEPT + ahead);
  }

  /**
   * Says which versions are more than spare.
   *
   * @param count how many of the newest, beside those ahead, readers cannot do without
   * @param nextIsComing whether a later version will close without anybody's asking
   */
  public synchronized void rank(int count, boolean nextIsComing) {
    Purpose purpose = nextIsComing ? Purpose.LAST_VERSION : Purpose.ONLY_VERSION;
    if (count != lastCount || purpose != lastPurpose) {
      lastCount = count;
      lastPurpose = purpose;
      rankNewest();
    }
  }

  /** Lets go of the oldest version that is held for a purpose, and says whether there was one. */
  public synchronized boolean giveUp(Purpose purpose) {
    if (purpose == Purpose.IDLE_PIN || purpose == Purpose.RENEWED_PIN) {
      return pins.releaseOldest(purpose);
    }
    if (!recent.isEmpty() && recent.firstEntry().getValue().snapshot.held().purpose() == purpose) {
      dropOldest();
      return true;
    }
    if (purpose != lastPurpose || (recent.isEmpty() && left == null)) {
      return false;
    }
    // Spare versions are older, and would only inherit what the last ones hold.
    if (recent.isEmpty()) {
      forgetLeft();
    } else {
      dropOldest();
    }
    return true;
  }

  public synchronized boolean holdsMoreThan(int versions) {
    return recent.size() > versions + ahead || !pins.isEmpty();
  }

  private void add(long version, HeldState state, @Nullable Store late) {
    // Only a new life leaves a version in the middle of a regrouping.
    if (Regrouped.isUnderWay(state.store()) || recent.containsKey(version)) {
      state.close();
      return;
    }
    var snapshot = new Snapshot(version, state, late, budget);
    recent.put(version, new Recent(snapshot, nanos.getAsLong()));
    if (expected.remove(version)) {
      pins.inherit(snapshot, nanos.getAsLong());
    }
    rankNewest();
    trim(USUALLY_KEPT);
  }

  /** All that are older than a spare version are spare too, so this stops at the first. */
  private void rankNewest() {
    if (left != null) {
      left.holdFor(lastPurpose);
    }
    int lastOnes = lastCount + ahead;
    for (Recent version : recent.descendingMap().values()) {
      HeldState state = version.snapshot.held();
      if (lastOnes-- > 0) {
        state.holdFor(lastPurpose);
      } else if (state.purpose() != Purpose.SPARE_VERSION) {
        state.holdFor(Purpose.SPARE_VERSION);
      } else {
        return;
      }
    }
  }

  private void keepNewest(int count) {
    while (recent.size() > count) {
      dropOldest();
    }
  }

  private void dropOldest() {
    leaveToPins(recent.pollFirstEntry().getValue().snapshot);
  }

  /** A version that is no longer recent is held for its pins, or not at all. */
  private void leaveToPins(Snapshot snapshot) {
    Recent kept = recent.get(snapshot.version);
    if (kept != null && kept.snapshot.equals(snapshot)) {
      return;
    }
    Purpose purpose = pins.purposeOf(snapshot);
    if (purpose == null) {
      snapshot.held().close();
    } else {
      snapshot.held().holdFor(purpose);
    }
  }

  private void forgetLeft() {
    if (left != null) {
      left.close();
      left = null;
    }
  }
}
