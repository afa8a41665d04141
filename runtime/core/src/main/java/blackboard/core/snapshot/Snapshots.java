package blackboard.core.snapshot;

import blackboard.core.ledger.EntryHeader;
import blackboard.core.ledger.Life;
import blackboard.core.ledger.Past;
import blackboard.core.ledger.Regrouped;
import blackboard.core.machine.Caller;
import blackboard.core.progress.Phase;
import blackboard.core.room.Turnover;
import blackboard.core.store.Store;
import blackboard.core.verbs.Refusal;
import blackboard.wire.memory.Account;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The closed versions that one replica can serve. Readers' threads share it with the replica's. */
public final class Snapshots {
  public static final int USUALLY_KEPT = 3;
  private static final int MAX_KEPT = 512;

  private static final long KEEP_NANOS = Timings.KEEP_VERSION_MILLIS * 1_000_000;

  private record Recent(Snapshot snapshot, long closedNanos, long closedTurnover) {}

  private final LongSupplier nanos;
  private final Turnover turnover;
  private final TreeMap<Long, Recent> recent = new TreeMap<>();
  private final Pins pins;

  /** How many runs it may have left that later tiers have not, and that nobody has read yet. */
  private volatile int ahead;

  private final EarlyReads early;
  private long newestClosed = -1;
  private long goneWhenWeighed;

  /** The state on leaving the version that is not closed yet, if this replica saw that happen. */
  private @Nullable Store left;

  public Snapshots(LongSupplier nanos, Turnover turnover, Account memory, int ahead) {
    this.ahead = ahead;
    this.pins = new Pins(memory);
    this.early = new EarlyReads(memory);
    this.nanos = nanos;
    this.turnover = turnover;
  }

  /** For a space that has gained tiers. */
  public void allowAhead(int runs) {
    ahead = runs;
  }

  /** Notes a committed entry that moves the replica on from a frozen state. */
  public synchronized void passed(Store before, EntryHeader from, EntryHeader to) {
    if (Life.of(before).step() != Life.Step.BEGUN) {
      // A new life begins. The lost history may have closed these versions with other rows.
      forgetAll();
      reach(to.closed());
      return;
    }
    if (to.closed() > from.closed() && from.closed() < from.version() - 1) {
      if (left != null) {
        add(from.version() - 1, left, before);
      }
      left = null;
    }
    if (to.closed() >= from.version()) {
      add(from.version(), before, null);
    } else if (to.version() > from.version()) {
      left = before;
    }
    reach(to.closed());
  }

  /** Lets go of every version, pinned or not. */
  public synchronized void forgetAll() {
    left = null;
    recent.clear();
    pins.releaseAll();
  }

  /**
   * Notes that an image is about to replace the replica's state. It will share nothing with the old
   * versions, so only pinned ones stay, at their whole size, for as long as {@link #trim} has room.
   */
  public synchronized void replacing() {
    left = null;
    recent.clear();
    pins.standAloneBeside(new Store());
  }

  /** Notes that the replica has a new state without having seen how it came about. */
  public synchronized void restored(Store frozen, Phase phase, long firstVersion) {
    if (!phase.isAdmitted()
        && phase.closed() >= firstVersion
        && Past.isAsRunLeftIt(frozen, phase)) {
      add(phase.closed(), frozen, null);
    }
    reach(phase.closed());
  }

  private void reach(long closed) {
    if (closed > newestClosed) {
      newestClosed = closed;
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
    while (recent.size() > MAX_KEPT
        || (recent.size() > kept + ahead && hasExpired(recent.firstEntry().getValue(), now))) {
      recent.pollFirstEntry();
    }
    pins.trim(now);
    if (recent.isEmpty() && pins.isEmpty()) {
      pins.forgetNewest();
    }
  }

  /**
   * Lets go of the versions that hold much beyond a later state, however young they are, down to so
   * many. A replay can replace every row before any would expire.
   */
  public synchronized void shed(int kept, Store later, long muchBytes) {
    while (recent.size() > kept + ahead && recentBytesNotIn(later) > muchBytes) {
      recent.pollFirstEntry();
    }
    chargeLonePins(later);
  }

  /**
   * Lets go of the versions that hold more than this beyond a later state, even of the last. The
   * estimate also counts rows that came and went, so they are weighed, though not at every call.
   */
  public synchronized void keepWithin(long mostBytes, Store later) {
    long goneBytes = later.putBytes() - later.sizeBytes();
    if (recentBytesNotIn(later) > mostBytes
        && Math.abs(goneBytes - goneWhenWeighed) > mostBytes / 8) {
      goneWhenWeighed = goneBytes;
      recent.reversed().values().stream()
          .filter(each -> each.snapshot.weighAgainst(later) > mostBytes)
          .findFirst()
          .ifPresent(heavy -> recent.headMap(heavy.snapshot.version, true).clear());
      chargeLonePins(later);
    }
  }

  private void chargeLonePins(Store live) {
    if (recent.isEmpty()) {
      pins.standAloneBeside(live);
      pins.trim(nanos.getAsLong());
    }
  }

  /**
   * For a state that has been regrouped, and so may share no row with any version. Those are
   * charged, and go if they must: readers then wait for the next, as at a replica that has just
   * come by its state.
   */
  public synchronized void besideRegrouped(Store live, boolean isShortOfRoom) {
    if (isShortOfRoom) {
      left = null;
      recent.clear();
    }
    chargeLonePins(live);
  }

  /**
   * Lets go of all but the usual few and the pinned, however lately this replica saw them close.
   */
  public synchronized void keepOnlyNewest() {
    while (recent.size() > USUALLY_KEPT + ahead) {
      recent.pollFirstEntry();
    }
  }

  private boolean hasExpired(Recent version, long now) {
    return now - version.closedNanos > KEEP_NANOS || turnover.hasExpired(version.closedTurnover);
  }

  /** Roughly the heap that the recent versions hold beyond a later state. */
  public synchronized long recentBytesNotIn(Store later) {
    if (recent.isEmpty()) {
      return left == null ? 0 : later.bytesReplacedSince(left);
    }
    long bytes = recent.firstEntry().getValue().snapshot.bytesNotIn(later);
    // The oldest may be from before the rows came, and so hold the least.
    var newest = recent.descendingMap().values().iterator();
    for (int i = 0; i < USUALLY_KEPT && newest.hasNext(); i++) {
      bytes = Math.max(bytes, newest.next().snapshot.bytesNotIn(later));
    }
    return bytes;
  }

  public synchronized boolean holdsMoreThan(int versions) {
    return recent.size() > versions + ahead || !pins.isEmpty();
  }

  private void add(long version, Store state, @Nullable Store late) {
    // Only a new life leaves a version at such a moment.
    if (Regrouped.isUnderWay(state)) {
      return;
    }
    long replacedBytes =
        recent.isEmpty() ? 0 : recent.lastEntry().getValue().snapshot.bytesNotIn(state);
    var snapshot = new Snapshot(version, state, late);
    pins.passed(snapshot, replacedBytes);
    recent.putIfAbsent(
        version, new Recent(snapshot, nanos.getAsLong(), turnover.advance(replacedBytes)));
    trim(USUALLY_KEPT);
  }
}
