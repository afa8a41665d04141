package blackboard.core.host;

import blackboard.core.compression.Compressed;
import blackboard.core.limits.Limits;
import blackboard.core.log.CheckpointReader;
import blackboard.core.log.Entry;
import blackboard.core.machine.Image;
import blackboard.core.machine.Machine;
import blackboard.core.mesh.Loop;
import blackboard.core.raft.Members;
import blackboard.core.raft.Raft;
import blackboard.wire.Group;
import blackboard.wire.memory.Account;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings a machine up to the commit index, from the checkpoint and then from the log, and takes
 * images of it. Only two portions of entries are in the mailbox at once; the rest wait in the log.
 */
final class Feed {
  private static final int MAX_PORTION_BYTES = 1 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int FAR_BEHIND_ENTRIES = 512;
  private static final int FORGET_EVERY_ENTRIES = 16;

  private static final long ROOM_RECHECK_MILLIS = 20;

  /** For so long after it opens, a replica without a leader expects to find one. */
  private static final long YOUNG_NANOS = 3_000_000_000L;

  /** The machine's committed state as of an entry. */
  record Frozen(long index, long term, Members members, Image image) {}

  private final Loop loop;
  private final Limits limits;
  private final Replica replica;
  private final StoredLog log;
  private final Machine machine;
  private final Actor actor;
  private final Account memory;
  private final LoadingLine.Place place;
  private final long startNanos;
  private final long lastIndexAtStart;
  private long unreplayedBytes;
  private @Nullable Runnable whenLoaded;
  private boolean isInLine;
  private long index;
  private long settlingIndex;
  private long settledIndex;
  private long restoredIndex;
  private long portionBytes;
  private int portionsInMailbox;
  private int restoresUnderWay;

  Feed(Facilities shared, Replica replica, StoredLog log, Machine machine, Actor actor) {
    loop = shared.loop();
    limits = shared.limits();
    this.replica = replica;
    this.log = log;
    this.machine = machine;
    this.actor = actor;
    lastIndexAtStart = log.lastIndex();
    memory = shared.memory();
    startNanos = loop.nanos();
    for (long each = log.checkpointIndex() + 1; each <= lastIndexAtStart; each++) {
      unreplayedBytes += (long) Compressed.MOST_TIMES * log.log().size(each);
    }
    boolean holdsTuples = !log.log().group().equals(Group.CONTROL);
    long fileBytes = log.log().checkpointBytes();
    isInLine = holdsTuples && fileBytes > 0;
    place = shared.loading().join(isInLine ? fileBytes : 0);
    whenLoaded = shared.checkup().beginLoading();
  }

  /** The machine's committed state will be as of this entry, once it has emptied its mailbox. */
  long index() {
    return index;
  }

  /** The machine's size is known to include the entries up to this one. */
  long settledIndex() {
    return settledIndex;
  }

  /** A machine takes entries a moment after it is given them, and may put them off for longer. */
  void settleOncePast(long wantedIndex) {
    if (settlingIndex < wantedIndex && index >= wantedIndex) {
      long given = index;
      settlingIndex = given;
      actor.tell(machine::settle);
      actor.then(() -> settledIndex = Math.max(settledIndex, given));
    }
  }

  /** The entry of the last checkpoint that the machine started from, or 0. */
  long restoredIndex() {
    return restoredIndex;
  }

  boolean isRestoring() {
    return restoresUnderWay > 0;
  }

  /** Whether its checkpoint does not fit until other replicas have replayed their logs. */
  boolean awaitsRoom() {
    return place.waits();
  }

  void close() {
    place.leave();
  }

  boolean isYoung() {
    return loop.nanos() - startNanos < YOUNG_NANOS;
  }

  /** The most that the entries in the log at the start hold, until all have been applied. */
  long unreplayedBytes() {
    return unreplayedBytes;
  }

  /** Ends what was set aside for entries, once the machine has taken all that it has been given. */
  void giveBackOnceApplied(long bytes) {
    if (bytes > 0) {
      actor.add(
          new Actor.Job() {
            @Override
            public boolean run() {
              memory.expectTuples(-bytes);
              return true;
            }

            @Override
            public void discard() {
              var _ = run();
            }
          });
    }
  }

  /** A leading machine already has the effect of its own entries. */
  void skipTo(long commitIndex) {
    index = commitIndex;
    settledIndex = commitIndex;
  }

  void advanceTo(long commitIndex) {
    if (index < log.checkpointIndex()) {
      restore();
    }
    while (index < commitIndex && portionsInMailbox < 2) {
      if (!replica.isAtHand(index + 1)) {
        return;
      }
      Entry entry = log.entry(++index);
      if (entry.kind() == Raft.DATA) {
        apply(entry);
      }
      if (index % FORGET_EVERY_ENTRIES == 0 && commitIndex - index > FAR_BEHIND_ENTRIES) {
        actor.tell(machine::forgetPast);
      }
    }
    if (whenLoaded != null
        && replica.raft.leader() != 0
        && index >= Math.max(commitIndex, Math.max(1, lastIndexAtStart))) {
      actor.then(whenLoaded);
      actor.then(() -> unreplayedBytes = 0);
      whenLoaded = null;
    }
    if (isInLine && whenLoaded == null && !replica.isBehindLeadersWord()) {
      isInLine = false;
      actor.tell(machine::settle);
      actor.tell(place::leave);
    }
  }

  /** Calls back on the loop thread with the state as of {@link #index}. */
  void freeze(Consumer<Frozen> then) {
    advanceTo(index);
    long frozenIndex = index;
    long term = log.term(index);
    Members members = replica.raft.membersAt(index);
    actor.tell(() -> {
      Frozen frozen = new Frozen(frozenIndex, term, members, machine.image());
      loop.execute(() -> then.accept(frozen));
    });
    replica.flushSoon();
  }

  private void apply(Entry entry) {
    actor.add(() -> {
      // A replay is far faster than a checkpoint, so what would not fit beside one waits in the
      // log.
      if (machine.awaitsImage()) {
        return false;
      }
      machine.apply(entry.body());
      return true;
    });
    portionBytes += machine.plainLength(entry.body()) + ENTRY_OVERHEAD_BYTES;
    if (portionBytes >= Math.min(MAX_PORTION_BYTES, limits.windowBytes() / 2)) {
      endPortion();
    }
  }

  private void endPortion() {
    portionBytes = 0;
    portionsInMailbox++;
    actor.then(() -> {
      portionsInMailbox--;
      replica.flushSoon();
    });
  }

  private void restore() {
    index = log.checkpointIndex();
    restoredIndex = index;
    restoresUnderWay++;
    var restoring = new Restoring(machine, log.log().readCheckpoint(), place);
    actor.add(restoring);
    actor.then(() -> {
      log.log().noteLoaded(restoring.heapBytes);
      restoresUnderWay--;
      replica.flushSoon();
    });
  }

  /** Takes one piece a turn, so that a large state does not keep a worker from other machines. */
  private static final class Restoring implements Actor.Job {
    private final Machine machine;
    private final CheckpointReader pieces;
    private final LoadingLine.Place place;
    private Machine.@Nullable Restore restore;
    private long heapBytes;

    Restoring(Machine machine, CheckpointReader pieces, LoadingLine.Place place) {
      this.place = place;
      this.machine = machine;
      this.pieces = pieces;
    }

    @Override
    public boolean run() {
      if (restore == null) {
        restore = machine.restore();
      }
      if (pieces.hasNext()) {
        if (place.mayLoad()) {
          byte[] piece = pieces.next();
          restore.add(piece);
          heapBytes = restore.heapBytes();
          place.noteLoaded(piece.length, heapBytes);
        }
        return false;
      }
      pieces.close();
      place.noteAllLoaded();
      restore.finish();
      return true;
    }

    @Override
    public long restMillis() {
      return place.waits() ? ROOM_RECHECK_MILLIS : 0;
    }

    @Override
    public void discard() {
      pieces.close();
    }
  }
}
