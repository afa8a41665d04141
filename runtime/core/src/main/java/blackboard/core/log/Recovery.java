package blackboard.core.log;

import blackboard.core.log.Witness.Reach;
import blackboard.wire.Group;
import blackboard.wire.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads a data folder at start, and decides whether to trust it.
 *
 * <p>Whatever has happened to the files, each group comes back as a prefix of a log that it once
 * had. The folder is trusted only if nothing that a group needs is missing, and the log reaches the
 * witness. Nothing past the witness or the {@link SyncedMark} was acknowledged, so a torn tail
 * there does no harm. A log that stops short of either, or that neither vouches for, has lost its
 * end.
 *
 * <p>A start may be cut short at any step, and the next must come to the same verdict. So nothing
 * that shows a loss is erased before the mark shows it too.
 */
public final class Recovery {
  private static final int READ_AHEAD_BYTES = 64 << 10;
  private static final String NO_LOG = "the data folder holds no log";

  /** One group as the log left it. */
  static final class Found {
    final EntryIndex entries = new EntryIndex();
    LogRecord.Replica replica;
    boolean isCutBack;
    long plainCheckpointBytes;

    Found(LogRecord.Replica replica) {
      this.replica = replica;
    }
  }

  private final Disk disk;
  private final List<String> names;
  private final Map<Segment, Long> segments = new LinkedHashMap<>();
  private final List<String> damage = new ArrayList<>();
  private TreeMap<Group, Found> groups = new TreeMap<>();
  private Optional<Identity> identity = Optional.empty();
  private long bootId;
  private long lastNumber;
  private Mark end = Mark.START;
  private Optional<Witness> witness;
  private boolean witnessed;

  /** The position after the last good frame. */
  private long endPosition;

  /** What the {@link SyncedMark} says, or 0. */
  private long syncedPosition;

  private boolean hasLostItsEnd;
  private boolean beginsEra;

  /** What an earlier folder in this one's place has left. */
  private final Optional<Witness> replaced;

  private boolean reachesReplaced;
  private boolean isOldCopy;
  private boolean mayHideDamage;
  private OptionalLong owedMark = OptionalLong.empty();

  /** Why the log last had a gap between two segments, as the end of a sentence. */
  private String gap = "";

  /** Reads and checks the whole folder, blocking meanwhile. It changes nothing. */
  public Recovery(Disk disk) {
    this.disk = disk;
    this.names = disk.list();
    this.witness = Witness.decode(disk.readWitness());
    this.replaced = Witness.decode(disk.readReplacedWitness());
    for (String name : names) {
      Segment.numberIn(name).ifPresent(number -> scan(name, number));
    }
    if (witness.filter(this::hasOutlived).isPresent()) {
      witness = Optional.empty();
    }
    checkEnd();
    if (hasLostItsEnd) {
      readBlob(CheckpointList.BLOB)
          .map(CheckpointList.CODEC::decode)
          .ifPresent(list -> list.replicas().forEach(this::salvage));
    }
    groups.values().forEach(this::checkWhole);
    if (standIn().isEmpty() && replaced.filter(it -> it.own().outdates(reach())).isPresent()) {
      takeForOldCopy();
    }
  }

  /**
   * Whether the folder that was last in this one's place acknowledged something that this one
   * lacks, although their boot ids do not show that they are copies.
   */
  public boolean fallsShortOfUnrelatedWitness() {
    return !reachesReplaced
        && standIn().isEmpty()
        && replaced.filter(it -> !BootIds.areRelated(it.own().bootId(), bootId)).isPresent();
  }

  /** Concludes that the folder whose place this one has taken is a later copy of it. */
  public void takeForOldCopy() {
    isOldCopy = true;
    loseEnd("it is a copy that lacks what this node has written since, to another copy");
    // It goes on beyond the other, so that the folder which ran last is always the further.
    lastNumber = Math.max(lastNumber, Segment.numberAt(replaced.orElseThrow().own().position()));
  }

  /** Has the whole log written again, and lets no operator's word vouch for it. */
  public void suspectHiddenDamage() {
    mayHideDamage = true;
  }

  boolean mayHideDamage() {
    return mayHideDamage;
  }

  /** Whether these files have gone on elsewhere, so far that the witness's segment is recycled. */
  private boolean hasOutlived(Witness old) {
    long segment = Segment.numberAt(old.own().position());
    return old.own().bootId() != bootId
        && BootIds.areRelated(old.own().bootId(), bootId)
        && segments.keySet().stream().allMatch(it -> it.number() > segment);
  }

  private Reach reach() {
    return new Reach(bootId, endPosition);
  }

  /** The boot id of an old copy of this folder, if that has run in its place and knew its age. */
  Optional<Long> standIn() {
    return replaced.filter(it -> it.original().isMatchedBy(reach())).map(it -> it.own().bootId());
  }

  /** See {@link Witness#original}. */
  Reach original() {
    if (beginsEra) {
      return Reach.NONE;
    } else if (isOldCopy) {
      Witness last = replaced.orElseThrow();
      return last.original().equals(Reach.NONE) ? last.own() : last.original();
    }
    return witness.filter(_ -> witnessed).map(Witness::original).orElse(Reach.NONE);
  }

  private void checkEnd() {
    Optional<Long> synced =
        names.contains(SyncedMark.NAME) ? SyncedMark.read(disk) : Optional.empty();
    syncedPosition = synced.orElse(0L);
    if (syncedPosition > endPosition) {
      loseEnd(describeGapBefore(Segment.numberAt(syncedPosition)));
    } else if (witness.isPresent() && !witnessed) {
      loseEnd(
          segments.isEmpty()
              ? NO_LOG
              : "the log ends before the last write that this node acknowledged");
    } else if (synced.isEmpty() && !witnessed) {
      checkUnmarkedEnd();
    }
  }

  private void checkUnmarkedEnd() {
    if (goesOnAfterItsEnd()) {
      loseEnd(describeGapBefore(Segment.numberAt(endPosition)));
    } else if (!predatesTheMark()) {
      loseEnd(
          "the file '%s' is %s, so nothing shows that the log is whole"
              .formatted(SyncedMark.NAME, names.contains(SyncedMark.NAME) ? "damaged" : "missing"));
    }
  }

  /** Releases before 0.3.0 kept no mark, and no note but the first. */
  private boolean predatesTheMark() {
    return groups.headMap(Storage.FIRST_NOTE).isEmpty();
  }

  private void loseEnd(String why) {
    hasLostItsEnd = true;
    damage.add(why);
  }

  private boolean goesOnAfterItsEnd() {
    if (endPosition == 0) {
      return false;
    }
    try (Disk.File file = disk.open(new Segment(Segment.numberAt(endPosition), 0).name())) {
      return new FrameReader(file, end.salt(), end.offset(), file.size(), 0).hasFrameFurtherOn();
    }
  }

  /** Names the fault, given a segment that the good part of the log fails to get through. */
  private String describeGapBefore(long segment) {
    String name = new Segment(segment, 0).name();
    if (segment == Segment.numberAt(endPosition)) {
      return name + " is damaged or cut short at byte " + end.offset();
    }
    return name + (names.contains(name) ? " is damaged at its start" : " is missing");
  }

  /** What the folder is known to have lost, as against what it merely may have. */
  public Optional<String> loss() {
    return damage.isEmpty() ? Optional.empty() : doubt();
  }

  /** Whether it is an undamaged, earlier copy of the folder whose place it has taken. */
  public boolean isMerelyOld() {
    return isOldCopy && damage.size() == 1;
  }

  /** Whether the loss touches a group. The lost end of the log may have been any group's. */
  boolean hasLostEntries(Found group) {
    return group.isCutBack || hasLostItsEnd();
  }

  boolean hasLostItsEnd() {
    return hasLostItsEnd;
  }

  /** As {@link Storage#readBlob}. */
  public Optional<byte[]> readBlob(String name) {
    return names.contains(Blobs.fileName(name)) ? Blobs.read(disk, name) : Optional.empty();
  }

  public List<String> blobNames() {
    return Blobs.namesAmong(names);
  }

  /** A group's saved state, which has no bytes if the folder lacks the group. */
  public byte[] state(Group group) {
    Found found = groups.get(group);
    return found == null ? Frames.NO_BYTES : found.replica.state();
  }

  /** Changes each group's saved state, in the write that gives up what the folder has lost. */
  public void beginEra(UnaryOperator<byte[]> change) {
    beginsEra = true;
    for (Found found : groups.tailMap(Group.CONTROL, true).values()) {
      LogRecord.Replica old = found.replica;
      found.replica =
          new LogRecord.Replica(
              old.group(),
              old.bootId(),
              old.sure(),
              change.apply(old.state()),
              old.checkpoint(),
              old.lastIndex());
    }
  }

  Disk disk() {
    return disk;
  }

  /** Makes what was found the state to go on from. */
  void accept() {
    var rewriter = new Rewriter(disk, names);
    // An old copy must not come to look damaged. The witness that shows its age stays instead.
    boolean marksLoss = hasLostItsEnd && !isMerelyOld();
    if (marksLoss) {
      // First, since writing the log again cuts off whatever follows the damage.
      mark(rewriter, Math.max(syncedPosition, endPosition + 1));
    }
    saveLog(rewriter);
    for (String blob : Blobs.namesAmong(names)) {
      rewriter.rewriteSmall(Blobs.fileName(blob), Blobs.salt(blob));
    }
    // The groups may acknowledge any entry found here, so the mark and the witness must cover all.
    if (!marksLoss) {
      mark(rewriter, endPosition);
    }
    rewriter.finish();
    if (doubt().isEmpty()) {
      disk.writeWitness(new Witness(end, reach(), original()).encode());
    } else if (owedMark.isEmpty() && !isOldCopy) {
      disk.writeWitness(Frames.NO_BYTES);
    }
  }

  private void mark(Rewriter rewriter, long position) {
    if (!rewriter.mark(position)) {
      owedMark = OptionalLong.of(position);
    }
  }

  /** What the mark must say before the log goes on, if there was no room to set it. */
  OptionalLong owedMark() {
    return owedMark;
  }

  /**
   * Only the newest segment can hold what a failed sync has left. Each other one was synced before
   * the next began, and each checkpoint before the log named it.
   */
  private void saveLog(Rewriter rewriter) {

    segments.forEach((segment, length) -> {
      if (mayHideDamage
          || (segment.position(length) == endPosition && endPosition > syncedPosition)) {
        rewriter.rewrite(segment.name(), segment.salt(), length);
      } else {
        rewriter.sync(segment.name(), segment.salt(), length);
      }
    });
    groups.forEach((group, found) ->
        found
            .replica
            .checkpoint()
            .ifPresent(it ->
                rewriter.sync(CheckpointReader.name(group, it.id()), it.id(), it.sizeBytes())));
  }

  /** Why the folder may lack something that this node has acknowledged. */
  Optional<String> doubt() {
    if (!damage.isEmpty()) {
      String more = damage.size() > 1 ? " (and " + (damage.size() - 1) + " more faults)" : "";
      return Optional.of(damage.getFirst() + more);
    } else if (witnessed) {
      return Optional.empty();
    }
    return Optional.of(
        segments.isEmpty() ? NO_LOG : "the machine has restarted, or the data folder is a copy");
  }

  /** The segments in order, with the length of each one's good part. */
  Map<Segment, Long> segments() {
    return segments;
  }

  Collection<Found> groups() {
    return groups.values();
  }

  public Optional<Identity> identity() {
    return identity;
  }

  long bootId() {
    return bootId;
  }

  /** The highest number that any segment has borne, be its file good, damaged or gone. */
  long lastNumber() {
    return Math.max(lastNumber, Segment.numberAt(syncedPosition));
  }

  Mark end() {
    return end;
  }

  /** Segments and checkpoints that nothing refers to. */
  List<String> leftovers() {
    Set<String> used = new HashSet<>();
    segments.keySet().forEach(segment -> used.add(segment.name()));
    for (Found found : groups.values()) {
      LogRecord.Replica replica = found.replica;
      replica.checkpoint().ifPresent(c -> used.add(CheckpointReader.name(replica.group(), c.id())));
    }
    return names.stream()
        .filter(name -> Segment.numberIn(name).isPresent() || CheckpointReader.isName(name))
        .filter(name -> !used.contains(name))
        .toList();
  }

  private void scan(String name, long number) {
    lastNumber = number;
    try (Disk.File file = disk.open(name)) {
      OptionalLong salt = Frames.salt(name, file);
      if (salt.isEmpty()) {
        return;
      }
      Segment segment = new Segment(number, salt.getAsLong());
      FrameReader frames =
          new FrameReader(
              file, segment.salt(), Frames.PROLOGUE_BYTES, file.size(), READ_AHEAD_BYTES);
      // A recycled file still has its former number until its first sync.
      if (!(decode(frames.next()) instanceof LogRecord.Opening opening)
          || opening.segment() != number) {
        return;
      }
      open(opening);
      long offset = frames.offset();
      while (replay(frames.next(), segment.position(offset))) {
        offset = frames.offset();
      }
      segments.put(segment, offset);
      end = new Mark(segment.salt(), offset);
      endPosition = segment.position(offset);
      witnessed |= witness.filter(it -> it.isReachedBy(end)).isPresent();
      reachesReplaced |= replaced.filter(it -> it.isReachedBy(end)).isPresent();
    }
  }

  private void open(LogRecord.Opening opening) {
    if (!opening.previous().equals(end)) {
      // The entries so far may have been replaced in the part that is missing.
      gap = endPosition == 0 ? "" : ", as " + describeGapBefore(opening.segment() - 1);
      groups.clear();
      segments.clear();
      witnessed = false;
    }
    if (witnessed && opening.bootId() != bootId) {
      // That start voided its own folder's witness, so these files have come from another folder.
      witness = Optional.empty();
      witnessed = false;
    }
    bootId = opening.bootId();
    identity = opening.identity();
    TreeMap<Group, Found> restated = new TreeMap<>();
    for (LogRecord.Replica replica : opening.replicas()) {
      restated.put(replica.group(), restate(replica));
    }
    groups = restated;
  }

  /** Takes in one frame, and says whether it was a good one. */
  private boolean replay(byte @Nullable [] payload, long position) {
    if (payload != null && EntryHead.starts(payload)) {
      EntryHead head = EntryHead.decode(payload);
      Found found = groups.get(head.group());
      if (found == null
          || head.index() < found.entries.first()
          || head.index() > found.entries.last() + 1) {
        return false;
      }
      found.entries.put(head, payload.length - EntryHead.BYTES, position);
      if (head.kind() != 0) {
        // These are few and small, and a replica needs them at once whenever it opens.
        found.entries.cache(
            head.index(), Arrays.copyOfRange(payload, EntryHead.BYTES, payload.length));
      }
      return true;
    }
    switch (decode(payload)) {
      case LogRecord.Replica replica -> groups.put(replica.group(), restate(replica));
      case LogRecord.Removed(Group group) -> groups.remove(group);
      case LogRecord.Identified(Identity given) -> identity = Optional.of(given);
      case LogRecord.Opening _ -> {
        return false;
      }
      case null -> {
        return false;
      }
    }
    return true;
  }

  private static @Nullable LogRecord decode(byte @Nullable [] payload) {
    if (payload == null || payload.length == 0 || payload[0] != LogRecord.TAG) {
      return null;
    }
    try {
      return LogRecord.CODEC.decode(payload, 1, payload.length - 1);
    } catch (MalformedException _) {
      return null;
    }
  }

  private Found restate(LogRecord.Replica replica) {
    Found found = groups.getOrDefault(replica.group(), new Found(replica));
    found.replica = replica;
    found.entries.startAfter(
        replica.checkpoint().map(Checkpoint::index).orElse(0L),
        replica.checkpoint().map(Checkpoint::term).orElse(0L));
    found.entries.endAt(replica.lastIndex());
    return found;
  }

  /** Takes up a checkpoint that only the lost end of the log has named. */
  private void salvage(LogRecord.Replica listed) {
    Checkpoint newer = listed.checkpoint().orElseThrow();
    Found found = groups.get(listed.group());
    if (found != null
        && found.replica.checkpoint().map(it -> it.index() < newer.index()).orElse(true)
        && faultIn(listed.group(), newer, _ -> {}).isEmpty()) {
      LogRecord.Replica old = found.replica;
      boolean goesOn =
          found.entries.last() > newer.index() && found.entries.term(newer.index()) == newer.term();
      restate(
          new LogRecord.Replica(
              old.group(),
              old.bootId(),
              old.sure(),
              old.state(),
              Optional.of(newer),
              goesOn ? found.entries.last() : newer.index()));
    }
  }

  /** Cuts a group's log back to the part that is all there. */
  private void checkWhole(Found found) {
    LogRecord.Replica replica = found.replica;
    EntryIndex entries = found.entries;
    Optional<String> fault =
        replica
            .checkpoint()
            .flatMap(c -> faultIn(replica.group(), c, bytes -> found.plainCheckpointBytes = bytes));
    if (fault.isPresent()) {
      damage.add(fault.get());
      found.isCutBack = true;
      entries.startAfter(0, 0);
      found.replica =
          new LogRecord.Replica(
              replica.group(), replica.bootId(), false, replica.state(), Optional.empty(), 0);
    }
    for (long index = entries.first(); index <= entries.last(); index++) {
      if (entries.position(index) == EntryIndex.MISSING) {
        damage.add(
            "the log has lost entry %d of partition %d of space %d%s"
                .formatted(index, replica.group().partition(), replica.group().space(), gap));
        entries.endAt(index - 1);
        found.isCutBack = true;
      }
    }
  }

  private Optional<String> faultIn(Group group, Checkpoint checkpoint, LongConsumer plainBytes) {
    String name = CheckpointReader.name(group, checkpoint.id());
    if (!names.contains(name)) {
      return Optional.of(name + " is missing");
    }
    try (CheckpointReader reader = new CheckpointReader(disk, group, checkpoint)) {
      plainBytes.accept(reader.check());
      return Optional.empty();
    } catch (DamagedException damaged) {
      return Optional.of(String.valueOf(damaged.getMessage()));
    }
  }
}
