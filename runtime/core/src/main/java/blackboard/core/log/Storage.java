package blackboard.core.log;

import blackboard.core.machine.Image;
import blackboard.wire.Group;
import blackboard.wire.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * All that one node keeps on disk. The groups share one log, so one sync serves them all; this
 * class keeps that log short by choosing which of them should write a checkpoint.
 *
 * <p>Only the loop thread may use it, unless a method says otherwise. A failure of the disk, other
 * than a lack of room, is thrown on the loop thread and must stop the node.
 */
public final class Storage implements AutoCloseable {
  /**
   * Sizes and rates.
   *
   * @param leastLogBytes the log is kept near this, or near half the checkpoints if that is more
   * @param reserveBytes with less free space than this and the largest checkpoint, the disk is full
   */
  public record Options(
      int segmentBytes, long leastLogBytes, long reserveBytes, long checkpointBytesPerSecond) {
    /** For one of many nodes on a machine. */
    public static Options small() {
      return new Options(2 << 20, 12 << 20, 32 << 20, 32 << 20);
    }

    public static Options large() {
      return new Options(32 << 20, 512 << 20, 512 << 20, 256 << 20);
    }
  }

  /**
   * The place of a note that every release has kept. Its boot id shows amnesia for as long as the
   * folder {@link #mayLackReplicas}.
   */
  public static final Group FIRST_NOTE = new Group(-1, 0);

  private static final long FREE_SPACE_PERIOD_NANOS = 100_000_000;
  private static final long CHECKPOINT_RETRY_NANOS = 1_000_000_000;

  /** What an entry costs beside its body, in memory and in time to read, as bytes of checkpoint. */
  private static final int ENTRY_OVERHEAD_BYTES = 512;

  private static final int LONG_REPLAY_ENTRIES = 16_384;

  private final Disk disk;
  private final Network loop;
  private final RandomGenerator random;
  private final Options options;
  private final Shelf shelf;
  private final Chores chores;
  private final ImageWriter images;
  private final Blobs blobs;
  private final DiskRoom room;
  private final SharedLog log;
  private final Optional<String> doubt;
  private final boolean mayHideDamage;
  private final long bootId;
  private final Optional<Long> standIn;
  private final TreeMap<Group, GroupLog> groups = new TreeMap<>();
  private Optional<Identity> identity;

  private boolean listsCheckpoints;
  private boolean hasUnlistedCheckpoint;
  private long largestImageBytes;
  private long mostPassingBytes = Long.MAX_VALUE;
  private long chargedBytes;
  private long nextFreeSpaceNanos;

  private long nextCheckpointNanos;

  private Storage(
      Disk disk,
      Network loop,
      Executor syncer,
      Executor background,
      RandomGenerator random,
      Options options,
      Recovery recovered) {
    this.disk = disk;
    this.loop = loop;
    this.random = random;
    this.options = options;
    this.chores = new Chores(loop, background);
    this.images = new ImageWriter(loop, chores, options.checkpointBytesPerSecond());
    this.blobs = new Blobs(disk, chores);
    this.shelf = new Shelf(disk);
    this.room = new DiskRoom(disk, chores, options);
    this.doubt = recovered.doubt();
    this.mayHideDamage = recovered.mayHideDamage();
    this.bootId =
        doubt.isEmpty()
            ? recovered.bootId()
            : BootIds.inherit(recovered.bootId(), newBootId(false));
    this.standIn = recovered.standIn();
    this.identity = recovered.identity();
    this.nextFreeSpaceNanos = loop.nanos();
    this.nextCheckpointNanos = loop.nanos();
    this.log =
        new SharedLog(
            disk, loop, syncer, random, options.segmentBytes(), bootId, recovered, this::opening);
  }

  /**
   * Reads and checks the whole folder, blocking meanwhile.
   *
   * @param syncer runs the log's writes and syncs
   * @param background runs the writes of checkpoints and blobs, and deletes
   * @param random must give other values after each restart
   */
  public static Storage open(
      Disk disk,
      Network loop,
      Executor syncer,
      Executor background,
      RandomGenerator random,
      Options options) {
    return open(new Recovery(disk), loop, syncer, background, random, options, _ -> {});
  }

  /**
   * Goes on from a folder that has just been read, giving up whatever it has lost.
   *
   * @param annotate may write {@link FolderNote}s, which are saved in one frame with the verdict
   */
  public static Storage open(
      Recovery recovered,
      Network loop,
      Executor syncer,
      Executor background,
      RandomGenerator random,
      Options options,
      Consumer<Storage> annotate) {
    recovered.accept();
    Disk disk = recovered.disk();
    Storage storage = new Storage(disk, loop, syncer, background, random, options, recovered);
    storage.resume(recovered, annotate);
    return storage;
  }

  public Shelf shelf() {
    return shelf;
  }

  /** Why the folder was not trusted. If so, every group is unsure and has a new boot id. */
  public Optional<String> doubt() {
    return doubt;
  }

  /** Whether the log may have lost its last writes without showing it. */
  public boolean mayHideDamage() {
    return mayHideDamage;
  }

  /** Random, and the same across restarts for as long as the folder is trusted. */
  public long bootId() {
    return bootId;
  }

  /**
   * The boot id of an old copy that has just run in this folder's place. All its replicas began
   * amnesic, so it has carried on no more of them than an empty folder would have.
   */
  public Optional<Long> standIn() {
    return standIn;
  }

  /** If this is an old copy, its original counts as the old one from now on. */
  void supersedeOriginal() {
    log.forgetOriginal();
  }

  boolean hasAmnesicReplica() {
    return groups.tailMap(Group.CONTROL, true).values().stream().anyMatch(GroupLog::isAmnesic);
  }

  /**
   * Whether replicas may be gone without a trace. A log that loses its end sets this, and it
   * outlasts restarts.
   */
  public boolean mayLackReplicas() {
    return identity.isEmpty() || group(FIRST_NOTE).isAmnesic();
  }

  public void setMayLackReplicas(boolean mayLack) {
    group(FIRST_NOTE).startUnsure(mayLack);
  }

  public Optional<Identity> identity() {
    return identity;
  }

  public void setIdentity(Identity given) {
    identity = Optional.of(given);
    log.append(new LogRecord.Identified(given));
  }

  /** The groups that have a replica here, in order. */
  public List<GroupLog> groups() {
    return List.copyOf(groups.values());
  }

  public boolean holds(Group group) {
    return groups.containsKey(group);
  }

  /** A group's log; an empty and unsure one if it had none. */
  public GroupLog group(Group group) {
    GroupLog found = groups.get(group);
    if (found == null) {
      var empty =
          new LogRecord.Replica(group, newBootId(false), false, new byte[0], Optional.empty(), 0);
      found = new GroupLog(this, empty, new EntryIndex(), 0);
      groups.put(group, found);
      log.append(empty);
    }
    return found;
  }

  /** Forgets all about a group, if it is here. */
  public void remove(Group group) {
    GroupLog removed = groups.remove(group);
    if (removed != null) {
      removed.markRemoved();
      log.append(new LogRecord.Removed(group));
      removed.checkpoint().ifPresent(checkpoint -> deleteCheckpoint(group, checkpoint));
    }
  }

  /** Runs a job once every change so far is durable and witnessed. Jobs run in order. */
  public void sync(Runnable then) {
    room.charge(Math.max(0, log.sizeBytes() - chargedBytes));
    chargedBytes = log.sizeBytes();
    log.sync(then);
  }

  public long unsyncedBytes() {
    return log.unsyncedBytes();
  }

  /** The bytes of log and checkpoints in use. */
  public long sizeBytes() {
    long sum = log.sizeBytes();
    for (GroupLog group : groups.values()) {
      sum += group.checkpoint().map(Checkpoint::sizeBytes).orElse(0L);
    }
    return sum;
  }

  /** The most tuples that there is room for: each is in a checkpoint, with a log of thrice that. */
  public long capacityBytes() {
    return Math.max(0, freeBytes() + sizeBytes() - options.reserveBytes()) / 4;
  }

  public long freeBytes() {
    return outOfRoom() ? 0 : room.freeBytes();
  }

  /** Says whether to keep a {@link CheckpointList}. */
  public void listCheckpoints(boolean lists) {

    listsCheckpoints = lists;
  }

  /** Sets the size of the largest state that may have to be saved, to keep room for it. */
  public void expectImageOf(long bytes) {
    largestImageBytes = bytes;
  }

  /** Sets the size of a group's state, so that a full disk gains by what that has given up. */
  public void noteStateBytes(Group group, long bytes) {
    GroupLog known = groups.get(group);
    if (known != null) {
      known.stateBytes = bytes;
    }
  }

  /** Sets how much more memory than its present states a start of the node may need. */
  public void allowAtStart(long bytes) {
    mostPassingBytes = bytes;
  }

  /** Why clients' writes should be refused, in words for a user. Any thread may call this. */
  public Optional<String> full() {
    return noRoom().or(room::full);
  }

  /** The same, if a write is waiting for room. Any thread may call this. */
  public Optional<String> noRoom() {
    return outOfRoom() ? Optional.of("its disk is full; free some space") : Optional.empty();
  }

  /** Whether what is left must be kept for calls that free some. Any thread may call this. */
  public boolean isShort() {
    return log.outOfRoom() || room.isShort();
  }

  /** Whether a map or a program is waiting for room, so that the node cannot act on it. */
  public boolean hasNoRoomForBlob() {
    return blobs.outOfRoom();
  }

  /** Whether the disk has no room for a write, or has been sitting on one for this long. */
  public boolean hasSavedNothingFor(long millis) {
    return outOfRoom() || room.isUsedUp() || log.stallMillis() >= millis;
  }

  /** Counts some time in which the node has been running, towards the stalls below. */
  public void tick(int millis) {
    log.tick(millis);
    chores.tick(millis);
  }

  /** How long the log has waited with no sync finished. */
  public long logStallMillis() {
    return log.stallMillis();
  }

  /** How long checkpoints, blobs and deletes have waited with none of their steps finished. */
  public long choreStallMillis() {
    return chores.stallMillis();
  }

  /** Has an idle log sync something all the same, so that a disk that hangs shows as a stall. */
  public void probe() {
    log.probe();
  }

  /**
   * Trims the log, and names the groups that should now write a checkpoint. Call it several times a
   * second. A group with nothing new committed may ignore the request.
   */
  public List<GroupLog> dueForCheckpoint() {
    long now = loop.nanos();
    if (now - nextFreeSpaceNanos >= 0) {
      nextFreeSpaceNanos = now + FREE_SPACE_PERIOD_NANOS;
      room.expect(largestCheckpointBytes());
      room.measure();
    }
    if (outOfRoom()) {
      room.exhausted();
    }
    groups.values().forEach(GroupLog::tidy);
    if (listsCheckpoints && hasUnlistedCheckpoint && full().isEmpty()) {
      hasUnlistedCheckpoint = false;
      blobs.save(
          CheckpointList.BLOB,
          CheckpointList.CODEC.encode(CheckpointList.of(groups.values())),
          () -> {});
    }
    long usualBytes = allowedLogBytes(checkpointBytes() / 2);
    long budgetBytes = allowedLogBytes(2 * checkpointBytes());
    trim(usualBytes, budgetBytes);
    images.pace(log.appendedBytes(), log.sizeBytes(), budgetBytes, checkpointBytes());
    return now - nextCheckpointNanos >= 0 ? chooseCheckpoints(usualBytes, budgetBytes) : List.of();
  }

  /**
   * A small file's content, or empty if it is missing or damaged. This blocks: it is for a start.
   */
  public Optional<byte[]> readBlob(String name) {
    return blobs.read(name);
  }

  /** Reads a small file in the background, or gives at once the content that is being saved. */
  public void fetchBlob(String name, Consumer<Optional<byte[]>> then) {
    blobs.fetch(name, then);
  }

  /**
   * Replaces a small file, waiting for room on a full disk. {@code done} runs once it is durable,
   * and never if the file is saved again or deleted first.
   */
  public void saveBlob(String name, byte[] bytes, Runnable done) {
    blobs.save(name, bytes, done);
  }

  public void deleteBlob(String name) {
    blobs.delete(name);
  }

  public List<String> blobNames() {
    return blobs.names();
  }

  /** Stops writing. No job that waits for a sync will run. */
  @Override
  public void close() {
    chores.close();
    log.close();
  }

  Disk disk() {
    return disk;
  }

  Network loop() {
    return loop;
  }

  SharedLog log() {
    return log;
  }

  CheckpointWriter newCheckpoint(
      GroupLog group, long index, long term, byte[] meta, boolean compresses) {
    return new CheckpointWriter(
        group, disk, chores, index, term, meta, random.nextLong(), compresses);
  }

  ImageWriter.Copy writeImage(Image image, CheckpointWriter target, Consumer<Boolean> done) {
    return images.write(
        image,
        target,
        adopted -> {
          if (!adopted) {
            room.checkpointFailed();
            nextCheckpointNanos = loop.nanos() + CHECKPOINT_RETRY_NANOS;
          }
          done.accept(adopted);
        });
  }

  void noteCheckpoint() {
    hasUnlistedCheckpoint = true;
  }

  /** Deletes a checkpoint's file once the log durably stops naming it. */
  void deleteCheckpoint(Group group, Checkpoint checkpoint) {
    log.sync(() -> chores.run(() -> disk.delete(CheckpointReader.name(group, checkpoint.id()))));
  }

  private void resume(Recovery recovered, Consumer<Storage> annotate) {
    for (Recovery.Found found : recovered.groups()) {
      LogRecord.Replica replica = found.replica;
      if (doubt.isPresent()) {
        boolean amnesic =
            recovered.hasLostEntries(found)
                || BootIds.showsAmnesia(replica.bootId(), replica.sure());
        replica =
            new LogRecord.Replica(
                replica.group(),
                newBootId(amnesic),
                false,
                replica.state(),
                replica.checkpoint(),
                0);
      }
      var group = new GroupLog(this, replica, found.entries, found.plainCheckpointBytes);
      if (doubt.isPresent() && recovered.loss().isEmpty()) {
        group.noteReboot(new GroupLog.Boot(found.replica.bootId(), found.replica.sure()));
      }
      groups.put(replica.group(), group);
    }
    if (identity.isPresent() && (recovered.hasLostItsEnd() || standIn.isPresent())) {
      setMayLackReplicas(true);
    }
    annotate.accept(this);
    // This opening makes every replica unsure in one frame, before any witness is written.
    log.begin(recovered.end());
    // Half-written checkpoints may be what fills the disk, so this cannot wait for a sync.
    recovered.leftovers().forEach(name -> chores.run(() -> disk.delete(name)));
    chargedBytes = log.sizeBytes();
    room.expect(largestCheckpointBytes());
    room.judge(disk.freeBytes());
  }

  private LogRecord.Opening opening(long segment, Mark previous) {
    List<LogRecord.Replica> replicas = groups.values().stream().map(GroupLog::record).toList();
    return new LogRecord.Opening(segment, previous, bootId, identity, replicas);
  }

  /** Positive, so that 0 can stand for none. */
  long newBootId(boolean amnesic) {
    long drawn = random.nextLong(1, Long.MAX_VALUE);
    return amnesic ? BootIds.markAmnesia(drawn) : drawn;
  }

  /** An idle log has room written ahead, so the first to find none may be a new map. */
  private boolean outOfRoom() {
    return log.outOfRoom() || blobs.outOfRoom();
  }

  private long checkpointBytes() {
    long sum = 0;
    for (GroupLog group : groups.values()) {
      sum += group.checkpointBytes();
    }
    return sum;
  }

  /** A full disk is worth more checkpoints. */
  private long allowedLogBytes(long wantedBytes) {
    return full().isPresent()
        ? 3L * options.segmentBytes()
        : Math.max(options.leastLogBytes(), wantedBytes);
  }

  private long largestCheckpointBytes() {
    long bytes = largestImageBytes;
    for (GroupLog group : groups.values()) {
      bytes = Math.max(bytes, group.checkpointBytes());
    }
    return bytes;
  }

  /** Never far below the usual size, so that a node that comes back finds what it has missed. */
  private void trim(long usualBytes, long budgetBytes) {
    while (log.segmentCount() > 2 && log.sizeBytes() > usualBytes) {
      long end = log.oldestEnd();
      boolean roomToRetain = log.sizeBytes() <= 2 * budgetBytes;
      if (groups.values().stream()
          .anyMatch(each -> each.needsBefore(end) || (roomToRetain && each.retainsBefore(end)))) {
        break;
      }
      groups.values().forEach(group -> group.dropBefore(end));
      log.dropOldest(keptBytes(usualBytes), chores);
    }
    log.dropSpares(keptBytes(usualBytes), chores);
  }

  /** What the log may take together with the files that wait to be used again. */
  private long keptBytes(long usualBytes) {
    return Math.max(log.sizeBytes(), usualBytes) + usualBytes / 4;
  }

  private List<GroupLog> chooseCheckpoints(long usualBytes, long budgetBytes) {
    boolean tooLong = log.sizeBytes() > usualBytes && log.segmentCount() > 2;
    long oldestEnd = log.oldestEnd();
    List<GroupLog> due = chooseShrunken();
    long roomBytes = due.isEmpty() ? images.roomBytes(room.checkpointBytes()) : 0;
    for (GroupLog group : groups.values()) {
      boolean pins = tooLong && group.needsBefore(oldestEnd);
      if (group.isWritingCheckpoint() || !(pins || hasManyEntries(group) || wouldFreeRoom(group))) {
        continue;
      }
      if (pins && shouldCarry(group, budgetBytes)) {
        group.carryForward(chores);
      } else if (roomBytes > 0) {
        due.add(group);
        group.askedForCheckpoint();
        roomBytes -= ImageWriter.costBytes(group.checkpointBytes());
      }
    }
    return due;
  }

  /**
   * These are the groups whose checkpoints are mostly of rows that have gone. If a start would take
   * too much memory, they are also those that have shrunk by more than the average.
   */
  private List<GroupLog> chooseShrunken() {
    long passingBytes = 0;
    long stateBytes = 0;
    for (GroupLog group : groups.values()) {
      passingBytes += group.shrinkage.passingBytes();
      stateBytes += group.shrinkage.stateBytes();
    }
    long roomBytes = images.roomOutOfTurnBytes(room.checkpointBytes());
    List<GroupLog> due = new ArrayList<>();
    for (GroupLog group : groups.values()) {
      Shrinkage own = group.shrinkage;
      boolean burdensStart =
          passingBytes > mostPassingBytes
              && own.passingBytes() > 0
              && (double) own.passingBytes() * stateBytes
                  >= (double) passingBytes * own.stateBytes();
      if (roomBytes > 0
          && (burdensStart || own.hasHalved(options.segmentBytes() / 4))
          && mayCheckpoint(group)
          && !group.isWritingCheckpoint()) {
        due.add(group);
        group.askedForCheckpoint();
        roomBytes -= ImageWriter.costBytes(own.stateBytes());
      }
    }
    return due;
  }

  private static boolean mayCheckpoint(GroupLog group) {
    return group.lastIndex() > group.checkpointIndex() && !group.declinedCheckpoint();
  }

  /** Replies expire, and rows are removed, in entries too small to call for a checkpoint. */
  private boolean wouldFreeRoom(GroupLog group) {
    long freedBytes = group.checkpointBytes() - group.stateBytes;
    return full().isPresent()
        && freedBytes > Math.max(group.checkpointBytes(), options.segmentBytes()) / 4
        && mayCheckpoint(group);
  }

  private boolean hasManyEntries(GroupLog group) {
    long count = group.lastIndex() - group.checkpointIndex();
    long costBytes = count * ENTRY_OVERHEAD_BYTES;
    // A small entry that patches a large row is slow to replay, so a long run of entries is ended
    // sooner where the checkpoint is cheap.
    return costBytes > Math.max(options.segmentBytes(), 2 * group.checkpointBytes())
        || (count > LONG_REPLAY_ENTRIES && 4 * costBytes > group.checkpointBytes());
  }

  /**
   * Copying a quiet group's few entries costs less than its checkpoint. And a group that has lost
   * its majority cannot checkpoint its last entries at all, yet must not make the log grow forever.
   */
  private boolean shouldCarry(GroupLog group, long budgetBytes) {
    long cheapBytes = Math.min(group.checkpointBytes() / 2, options.segmentBytes() / 16);
    return group.neededFitIn(cheapBytes, ENTRY_OVERHEAD_BYTES)
        || (group.declinedCheckpoint()
            && log.sizeBytes() > budgetBytes
            && !log.outOfRoom()
            && group.neededFitIn(budgetBytes / 2, 0));
  }
}
