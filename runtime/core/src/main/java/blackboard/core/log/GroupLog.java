package blackboard.core.log;

import blackboard.core.machine.Image;
import blackboard.wire.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One replica's share of a node's {@link Storage}: its state, its checkpoint and the entries after
 * it. Every change shows at once, and is durable when a later {@link Storage#sync} says so. Only
 * the loop thread may use it. Once the group is removed, changes reach the disk no more.
 */
public final class GroupLog {
  /** A group that has let this many requests for a checkpoint pass cannot write one. */
  private static final int PATIENCE_REQUESTS = 30;

  /** One of a replica's boot ids, and whether it was sure under that. */
  public record Boot(long id, boolean sure) {}

  private record Writing(long index, ImageWriter.Copy copy) {}

  private final Storage storage;
  private final Group group;
  private final EntryIndex entries;
  private final ReadAhead readAhead;
  private long bootId;
  private boolean sure;
  private byte[] state;
  private Optional<Checkpoint> checkpoint;
  private long checkpointBytes;
  private long releasedIndex;
  private long firstCachedIndex;
  private long retainedIndex = Long.MAX_VALUE;
  private final List<Writing> underWay = new ArrayList<>();
  private int unansweredRequests;
  private boolean carrying;

  /** About the size that a new checkpoint would have, if that has been said. */
  long stateBytes = Long.MAX_VALUE;

  final Shrinkage shrinkage = new Shrinkage();

  private Optional<Boot> beforeReboot = Optional.empty();

  /**
   * Its boot ids since it was sure. It is empty if some are unknown, or a loss is known already.
   */
  private final Set<Long> ownBootIds = new TreeSet<>();

  private boolean removed;

  GroupLog(Storage storage, LogRecord.Replica replica, EntryIndex entries, long checkpointBytes) {
    this.checkpointBytes = checkpointBytes;
    this.storage = storage;
    this.group = replica.group();
    this.bootId = replica.bootId();
    this.sure = replica.sure();
    this.state = replica.state();
    this.checkpoint = replica.checkpoint();
    this.entries = entries;
    this.readAhead = new ReadAhead(storage, entries);
    this.firstCachedIndex = entries.last() + 1;
    if (sure) {
      ownBootIds.add(bootId);
    }
  }

  public Group group() {
    return group;
  }

  /** Random, and drawn again whenever this replica may have forgotten something. */
  public long bootId() {
    return bootId;
  }

  /** Whether {@link #markSure} has been called under this boot id. */
  public boolean sure() {
    return sure;
  }

  public void markSure() {
    boolean wasAmnesic = isAmnesic();
    sure = true;
    ownBootIds.add(bootId);
    save();
    if (wasAmnesic) {
      if (!storage.hasAmnesicReplica()) {
        storage.supersedeOriginal();
      }
      // An idle log is not synced, and a power cut must not bring the amnesia back.
      storage.sync(() -> {});
    }
  }

  /** Whether it is known to have lost entries, and has not been sure since. */
  public boolean isAmnesic() {
    return BootIds.showsAmnesia(bootId, sure);
  }

  /**
   * Whether a boot id, which a log no older than this one names, is known to be another folder's.
   */
  public boolean isAnotherFolders(long namedBootId) {
    return namedBootId != 0 && !ownBootIds.isEmpty() && !ownBootIds.contains(namedBootId);
  }

  /** Its boot ids since it was sure, or none if some are unknown. */
  public List<Long> ownBootIds() {
    return List.copyOf(ownBootIds);
  }

  /** Takes in all the boot ids that earlier starts have given it since it was sure. */
  public void recallBootIds(List<Long> earlier) {
    ownBootIds.addAll(earlier);
    ownBootIds.add(bootId);
  }

  /** Takes a new boot id, under which it is not sure. */
  public void doubt() {
    startUnsure(isAmnesic());
  }

  /** Ends its amnesia on an operator's word. */
  public void acceptLoss() {
    storage.supersedeOriginal();
    startUnsure(false);
  }

  /** Takes a new boot id, which says whether it is amnesic. */
  public void startUnsure(boolean amnesic) {
    bootId = storage.newBootId(amnesic);
    sure = false;
    if (amnesic) {
      ownBootIds.clear();
    } else if (!ownBootIds.isEmpty()) {
      ownBootIds.add(bootId);
    }
    save();
  }

  /** Makes it sure under an earlier boot id, given that no other folder has used that since. */
  public void reinstate(long sureBootId) {
    ownBootIds.add(bootId);
    bootId = sureBootId;
    markSure();
  }

  /** What it was, if this start has made it unsure only for want of a witness. */
  public Optional<Boot> beforeReboot() {
    return beforeReboot;
  }

  void noteReboot(Boot before) {
    beforeReboot = Optional.of(before);
    if (before.sure()) {
      ownBootIds.addAll(List.of(before.id(), bootId));
    }
  }

  /** What {@link #saveState} was last given; no bytes at first. */
  public byte[] state() {
    return state;
  }

  public void saveState(byte[] newState) {
    state = newState;
    save();
  }

  /** The oldest entry that can be read. It is at most one past the checkpoint. */
  public long firstIndex() {
    return entries.first();
  }

  public long lastIndex() {
    return entries.last();
  }

  /** The term of an entry from {@code firstIndex() - 1} on. */
  public long term(long index) {
    return entries.term(index);
  }

  public int kind(long index) {
    return entries.kind(index);
  }

  /** The length of an entry's body. */
  public int size(long index) {
    return entries.size(index);
  }

  /**
   * Whether {@link #entry} can give an entry without waiting for the disk. If not, about {@code
   * aheadBytes} from it on are read by {@code reader}, and {@code ready} runs when it is worth
   * asking again. Only one read is under way at a time, so every caller must give the same {@code
   * ready}.
   */
  public boolean isAtHand(long index, int aheadBytes, Executor reader, Runnable ready) {
    if (entries.body(index) != null || readAhead.holds(entries.position(index))) {
      return true;
    }
    readAhead.start(index, aheadBytes, reader, ready);
    return false;
  }

  /** An entry, from memory if it is at hand and else by a blocking read. */
  public Entry entry(long index) {
    byte[] body = entries.body(index);
    if (body == null) {
      body = readAhead.take(index);
    }
    return new Entry(entries.term(index), entries.kind(index), body);
  }

  /** Adds the entry at {@code lastIndex() + 1}. */
  public void append(Entry entry) {
    write(lastIndex() + 1, entry);
  }

  public void truncateAfter(long index) {
    if (index < checkpointIndex()) {
      throw new IllegalArgumentException(
          group + " cannot cut its log to " + index + ", before checkpoint " + checkpointIndex());
    }
    if (index < lastIndex()) {
      entries.endAt(index);
      releasedIndex = Math.min(releasedIndex, index);
      save();
    }
  }

  /** Lets the bodies of the entries up to this one leave memory, once they are durable. */
  public void release(long index) {
    releasedIndex = Math.max(releasedIndex, index);
    evict();
  }

  /**
   * Asks that entries from this one on be kept for a lagging follower, though a checkpoint covers
   * them. The request is ignored once the log is twice its usual size.
   */
  public void retainFrom(long index) {
    retainedIndex = index;
  }

  public Optional<Checkpoint> checkpoint() {
    return checkpoint;
  }

  /**
   * Its checkpoint's size without compression, or 0. Memory and the disk are both planned by that,
   * since the next checkpoint may not compress as well.
   */
  public long checkpointBytes() {
    return checkpointBytes;
  }

  /** Opens the checkpoint, which must exist. */
  public CheckpointReader readCheckpoint() {
    return new CheckpointReader(storage.disk(), group, checkpoint.orElseThrow());
  }

  /** Says what its checkpoint's state took on the heap, once that has been loaded. */
  public void noteLoaded(long heapBytes) {
    shrinkage.loaded(heapBytes);
  }

  /** Says what its state takes now, so that one which has shrunk is saved again. */
  public void noteHeapBytes(long bytes) {
    shrinkage.note(bytes);
  }

  /** Writes this replica's own state; {@code done} is as in {@link CheckpointWriter#finish}. */
  public void writeCheckpoint(
      long index, long term, byte[] meta, Image image, Consumer<Boolean> done) {
    Consumer<Boolean> ended =
        adopted -> {
          underWay.removeIf(each -> each.index == index);
          done.accept(adopted);
        };
    CheckpointWriter target =
        storage.newCheckpoint(this, index, term, meta, image.mayBeCompressed());
    shrinkage.beginCheckpoint(image.sizeBytes());
    underWay.add(new Writing(index, storage.writeImage(image, target, ended)));
    abandonBefore(checkpointIndex());
  }

  /** Writes the rest of its own checkpoints as fast as the disk allows. */
  public void hurryCheckpoints() {
    underWay.forEach(each -> each.copy.hurry());
  }

  public void abandonCheckpoints() {
    abandonBefore(Long.MAX_VALUE);
  }

  /** Such a checkpoint can never count, and its frozen state may be as large as the live one. */
  private void abandonBefore(long index) {
    underWay.stream().filter(each -> each.index < index).forEach(each -> each.copy.abandon());
  }

  /**
   * Starts a checkpoint whose pieces come from elsewhere. When it is finished, later entries stay
   * if the log holds this index with this term; otherwise the log ends at the checkpoint.
   */
  public CheckpointWriter receiveCheckpoint(long index, long term, byte[] meta) {
    shrinkage.beginCheckpoint(0);
    return storage.newCheckpoint(this, index, term, meta, false);
  }

  boolean adopt(Checkpoint next, long plainBytes) {
    if (removed || (checkpoint.isPresent() && next.index() <= checkpointIndex())) {
      return false;
    }
    if (next.index() <= lastIndex() && term(next.index()) == next.term()) {
      // A follower is often just behind the checkpoint, so the stretch before it stays.
      dropThrough(Math.min(checkpointIndex(), retainedIndex - 1));
    } else {
      entries.dropThrough(lastIndex());
      entries.startAfter(next.index(), next.term());
      releasedIndex = Math.min(releasedIndex, next.index());
    }
    Optional<Checkpoint> old = checkpoint;
    checkpoint = Optional.of(next);
    checkpointBytes = plainBytes;
    shrinkage.adoptCheckpoint();
    unansweredRequests = 0;
    abandonBefore(next.index());
    save();
    storage.noteCheckpoint();
    old.ifPresent(replaced -> storage.deleteCheckpoint(group, replaced));
    return true;
  }

  LogRecord.Replica record() {
    return new LogRecord.Replica(group, bootId, sure, state, checkpoint, lastIndex());
  }

  void markRemoved() {
    removed = true;
    abandonCheckpoints();
  }

  long checkpointIndex() {
    return checkpoint.isPresent() ? checkpoint.get().index() : 0;
  }

  void askedForCheckpoint() {
    unansweredRequests++;
  }

  boolean declinedCheckpoint() {
    return unansweredRequests > PATIENCE_REQUESTS;
  }

  boolean isWritingCheckpoint() {
    return !underWay.isEmpty();
  }

  /** Whether a restart would need an entry from before this position. */
  boolean needsBefore(long position) {
    return holdsBefore(checkpointIndex() + 1, position);
  }

  boolean retainsBefore(long position) {
    return holdsBefore(Math.max(retainedIndex, firstIndex()), position);
  }

  /** Forgets the entries before a position, none of which is needed. */
  void dropBefore(long position) {
    long lastOld = firstIndex() - 1;
    for (long next; (next = entries.firstBefore(lastOld + 1, position)) <= lastIndex(); ) {
      lastOld = next;
    }
    dropThrough(lastOld);
  }

  /** Whether the entries after the checkpoint come to no more than this, each with its overhead. */
  boolean neededFitIn(long bytes, int entryOverheadBytes) {
    long left = bytes;
    for (long index = checkpointIndex() + 1; index <= lastIndex() && left >= 0; index++) {
      left -= size(index) + entryOverheadBytes;
    }
    return left >= 0;
  }

  /** Writes the entries after the checkpoint again, so that the old segments can go. */
  void carryForward(Chores chores) {
    if (carrying) {
      return;
    }
    carrying = true;
    readAhead.readAll(
        checkpointIndex() + 1,
        chores,
        read -> {
          carrying = false;
          // They go in order and in one turn, or not at all, or the old segments could not go.
          List<Entry> all = new ArrayList<>();
          for (long index = checkpointIndex() + 1; index <= lastIndex(); index++) {
            byte[] body = read.getOrDefault(entries.position(index), entries.body(index));
            if (body == null) {
              return;
            }
            all.add(new Entry(entries.term(index), entries.kind(index), body));
          }
          unansweredRequests = 0;
          for (int i = 0; i < all.size(); i++) {
            write(checkpointIndex() + 1 + i, all.get(i));
          }
        });
  }

  /** Frees memory that is no longer needed. */
  void tidy() {
    evict();
    readAhead.age();
  }

  private void evict() {
    firstCachedIndex = Math.max(firstCachedIndex, firstIndex());
    long last = Math.min(releasedIndex, lastIndex());
    while (firstCachedIndex <= last
        && !removed
        && storage.log().isDurable(entries.position(firstCachedIndex))) {
      entries.cache(firstCachedIndex++, null);
    }
  }

  private boolean holdsBefore(long index, long position) {
    return entries.firstBefore(index, position) <= lastIndex();
  }

  private void dropThrough(long index) {
    if (index >= firstIndex()) {
      entries.dropThrough(index);
    }
  }

  private void write(long index, Entry entry) {
    EntryHead head = new EntryHead(group, index, entry.term(), entry.kind());
    long position = removed ? EntryIndex.MISSING : storage.log().append(head, entry.body());
    entries.put(head, entry.body().length, position);
    entries.cache(index, entry.body());
    firstCachedIndex = Math.min(firstCachedIndex, index);
  }

  private void save() {
    if (!removed) {
      storage.log().append(record());
    }
  }
}
