package blackboard.backup;

import blackboard.client.backup.BackupFile;
import blackboard.client.backup.Descent;
import blackboard.core.progress.Balance;
import blackboard.core.snapshot.Differences;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Since;
import blackboard.wire.space.SpaceSpec;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One saved state of a space, and how to reach it: from the point before, or from nothing.
 *
 * @param epochMillis when its version had closed, so that it holds nothing from after then. It
 *     rises with the number, except at a whole point after one that a wrong clock has dated.
 * @param stamps by partition, which of its replicas' states was read
 * @param since the {@link #id} of the point before, unless this one is whole
 * @param jar the program's, if the point is whole or the one before had another program
 * @param holder the first of the two holders of the follower's pins
 * @param weight what it would take to replay every step so far, in bytes
 * @param lastWithParts the number of the latest step before this one that has parts, or -1
 * @param askedMillis when its version was asked for, so that it holds all from before then, or 0
 * @param laterLevel its cluster's level, if that was above 7
 * @param everyMillis how often its follower was to look for changes, or 0
 * @param quietMillis when that follower had last found the point before unchanged, or 0
 */
@Since(7)
public record Point(
    long number,
    long epochMillis,
    long cluster,
    SpaceSpec spec,
    int replicas,
    long version,
    List<Long> stamps,
    OptionalLong since,
    Optional<byte[]> jar,
    long holder,
    long weight,
    long lastWithParts,
    Rows rows,
    @Since(8) long askedMillis,
    @Since(8) Optional<FormatLevel> laterLevel,
    @Since(8) boolean isProtected,
    @Since(8) long everyMillis,
    @Since(8) long quietMillis) {
  /** An idle space gets a point this often, for its timers' sake. */
  static final long IDLE_MILLIS = 60_000;

  /** A turn that is no later than this leaves no gap. */
  private static final long LATE_MILLIS = 2_000;

  /** A step costs a restore about as much as so many bytes of rows, however few it has. */
  static final int STEP_WEIGHT = 64 << 10;

  /** Two times that are so close are given as one. */
  private static final long SAME_TIME_MILLIS = 1000;

  private static final FormatLevel FIRST_LEVEL = new FormatLevel(7);

  /** Some of a partition's differences, as its replica gave them. */
  @Since(7)
  public record Page(int partition, byte[] rows) {}

  /** A file of pages. */
  @Since(7)
  record Part(List<Page> pages) {}

  /** A point's pages: those of its parts, in order, and then the rest. */
  @Since(7)
  public record Rows(List<String> parts, List<Page> rest, long bytes) {}

  /** The earliest instant for which a restore chooses it. */
  public Instant instant() {
    return Instant.ofEpochMilli(epochMillis);
  }

  /**
   * The time to show. The state has every write that was acknowledged over a second before it. If
   * its version closed promptly this is its {@link #instant}, so that a restore can name it.
   */
  public Instant at() {
    long complete = completeMillis();
    return epochMillis - complete <= SAME_TIME_MILLIS ? instant() : Instant.ofEpochMilli(complete);
  }

  /** It has every write that was acknowledged before this, as far as its file says. */
  long completeMillis() {
    return askedMillis == 0 ? epochMillis : askedMillis;
  }

  /** The last instant for which it stands, as long as no point follows it. */
  Instant standsUntil() {
    return instant().plusMillis(everyMillis + LATE_MILLIS);
  }

  /** The same if a point follows. The instants between that one and the next point are a gap. */
  Instant standsUntil(Point next) {
    if (next.everyMillis == 0) {
      // It does not say when its follower looked, so only a restart or a long silence shows.
      boolean isGap = next.isWhole() || next.holder != holder || next.instant().isAfter(nextDue());
      return isGap ? standsUntil() : next.instant();
    }
    return Instant.ofEpochMilli(
        Math.max(epochMillis, next.quietMillis)
            + Math.max(everyMillis, next.everyMillis)
            + LATE_MILLIS);
  }

  /** By then a follower that runs has saved another point, even of an idle space. */
  Instant nextDue() {
    return standsUntil().plusMillis(IDLE_MILLIS + LATE_MILLIS);
  }

  /** The least level of a cluster that may hold its rows. */
  FormatLevel level() {
    return laterLevel.orElse(FIRST_LEVEL);
  }

  /** The bytes of rows in the steps after an earlier point, up to this one. */
  long bytesSince(Point earlier) {
    return weight - earlier.weight - (number - earlier.number) * STEP_WEIGHT;
  }

  /** The same for a step and for the base that has its state. */
  long id() {
    long id = Balance.mix(Balance.mix(Balance.mix(cluster) + spec.id()) + version);
    for (long stamp : stamps) id = Balance.mix(id + stamp);
    return id;
  }

  boolean isOfSameSpace(Point other) {
    return cluster == other.cluster && spec.id() == other.spec.id();
  }

  List<Integer> types() {
    return Layout.decode(spec.layout()).types().stream().map(Layout.Type::id).toList();
  }

  /** The files' checksums were right, so only a bug can fail this. */
  void requireAsStamped(int partition, Store rebuilt) {
    if (Differences.stampOf(rebuilt) != stamps.get(partition)) {
      throw new IllegalStateException(
          "the backup's rows do not add up to partition %d as it was at %s"
              .formatted(partition, instant()));
    }
  }

  /** The part that tells connectors which space a copy descends from. */
  BackupFile.Part descent() {
    return new BackupFile.Memos(0, Descent.from(Descent.nameOf(spec.id(), cluster)));
  }

  /** What the next step's {@link #lastWithParts} is. */
  long newestWithParts() {
    return rows.parts.isEmpty() ? lastWithParts : number;
  }

  boolean isWhole() {
    return since.isEmpty();
  }

  /** This state from nothing. */
  Point asBase(byte[] itsJar, Rows all) {
    return asWhole(Optional.of(itsJar), all);
  }

  /** A base without what takes room. */
  Point outline() {
    return asWhole(Optional.empty(), new Rows(rows.parts, List.of(), rows.bytes));
  }

  private Point asWhole(Optional<byte[]> itsJar, Rows all) {
    return new Point(
        number,
        epochMillis,
        cluster,
        spec,
        replicas,
        version,
        stamps,
        OptionalLong.empty(),
        itsJar,
        holder,
        weight,
        lastWithParts,
        all,
        askedMillis,
        laterLevel,
        isProtected,
        everyMillis,
        quietMillis);
  }

  BackupFile.Head head(byte[] itsJar) {
    return new BackupFile.Head(spec, version, itsJar, cluster, isProtected);
  }
}
