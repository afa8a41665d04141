package blackboard.topics;

import blackboard.topics.Bookmark.Start;
import blackboard.topics.Bookmark.Witness;
import blackboard.topics.BrokerLine.Edge;
import blackboard.topics.RecordBatch.Gap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Gives a worker its partition's batches. Each follows the last with no record between, in the same
 * log and for the same purpose, and is in the {@link Bookmark} before the worker sees it. Otherwise
 * this throws, at every start, until an operator sets the group's offset or names another group.
 * journal/the-same-log.md has the reasons.
 */
public final class Cursor {
  /** What to do about records that compaction deleted before they were read. */
  public enum Compaction {
    STOP,
    /** For a destination in which a key's later record replaces its earlier ones anyway. */
    MENTION
  }

  private static final long TURN_POLL_MILLIS = 20;

  private static final Duration BETWEEN_IDLE_MARKS = Duration.ofMinutes(1);

  private final Source source;
  private final Destination destination;
  private final OwnedPartition partition;
  private final Compaction compaction;
  private final Start start;
  private final SavedWitness savedWitness;
  private long done;

  /** The ends of batches that may have been saved. No batch may go past one. */
  private final NavigableSet<Long> repeatEnds = new TreeSet<>();

  private @Nullable Witness witness;
  private int partitions;
  private int settledPartitions;
  private boolean hasMentionedCompaction;
  private boolean hasUncounted;
  private boolean hasToldStart;
  private long markedNanos;

  private Cursor(
      Source source,
      Destination destination,
      OwnedPartition partition,
      Compaction compaction,
      Bookmark at) {
    this.source = source;
    this.destination = destination;
    hasUncounted = at.hasUncounted();
    this.partition = partition;
    this.compaction = compaction;
    start = at.start();
    savedWitness = new SavedWitness(source, partition, destination, start.log());
    done = at.done();
    repeatUpTo(at.offeredEnd());
    witness = at.witness();
    settledPartitions = at.settledPartitions();
  }

  /** Goes on where the group left off, or else at the oldest record. */
  public static Cursor open(
      Source source,
      OwnedPartition partition,
      String purpose,
      Compaction compaction,
      Destination destination) {
    partition.serve(purpose);
    Map<Integer, Bookmark> bookmarks = partition.insist(source.bookmarks::read);
    Optional<Bookmark> own = Optional.ofNullable(bookmarks.get(partition.id.partition()));
    own.ifPresent(it -> partition.requireSame(it.start().purpose(), purpose));
    if (bookmarks.isEmpty()) partition.requireHistoryIfRestored();
    var resumption =
        new Resumption(
            partition.id.partition(),
            partition.inherited.filter(it -> it.countsFor(purpose)),
            checkedBySpace(source, partition, destination, purpose, own),
            Optional.ofNullable(bookmarks.get(0)));
    var log =
        new Resumption.Log(
            partition.topicId.toString(),
            partition.insist(partition::countInSameTopic),
            partition.offset(Edge.OLDEST),
            partition.offset(Edge.END),
            it -> holds(partition, it));
    List<Integer> former =
        own.map(Bookmark::start).filter(it -> !it.isFor(purpose)).stream()
            .flatMap(it -> IntStream.rangeClosed(0, it.resets()).boxed())
            .toList()
            .reversed();
    ToLongFunction<String> savedBelow =
        name ->
            destination.savedBelow(
                name,
                former.stream()
                    .map(it ->
                        new Destination.Reading(
                            name(source, partition, name, it), resumption.withdrawnFrom(it)))
                    .toList());
    Bookmark decided = resumption.decide(purpose, log, savedBelow).orElseThrow(partition::remade);
    Bookmark at =
        former.stream()
            .flatMap(it ->
                destination
                    .lastOffer(name(source, partition, decided.start().log(), it))
                    .map(offer -> resumption.repeating(decided, it, offer))
                    .stream())
            .findFirst()
            .orElse(decided);
    var cursor = new Cursor(source, destination, partition, compaction, at);
    cursor.hasUncounted |=
        !destination.keptOldReadersOffsets()
            && partition.inherited.filter(it -> it.isAheadOf(own)).isPresent();
    if (cursor.hasUncounted
        && at.done() <= at.start().origin()
        && isTakeover(partition, own, purpose)) {
      throw new KafkaException(
          "the backup does not say how far its space had read %s, since that space kept no offsets before its upgrade was complete. To go on from the time of the backup, %s"
              .formatted(partition.id, partition.howToReset("--to-datetime TIME")));
    }
    if (at.isBroken()) throw cursor.lostEnd();
    Optional<String> passedOver = resumption.passedOver(at, log, savedBelow);
    if (at.done() > log.oldest()) cursor.witnessEnd(new RecordBatch(0, at.done(), List.of()));
    cursor.mark(at.offeredEnd(), false);
    cursor.tellStart();
    passedOver.ifPresent(it -> System.err.println(partition.id + ": " + it));
    partition.startAt(at.done());
    return cursor;
  }

  /** The bookmark, but broken if the log lacks something later that the space was given. */
  private static Optional<Bookmark> checkedBySpace(
      Source source,
      OwnedPartition partition,
      Destination destination,
      String purpose,
      Optional<Bookmark> own) {
    String topicId = partition.topicId.toString();
    Bookmark last =
        own.orElseGet(() ->
            new Bookmark(
                new Start(purpose, topicId, topicId, 0, 1, 0, 0), 0, 0, null, 0, false, false));
    if (last.isBroken() || !last.start().topicId().equals(topicId)) return own;
    return new SavedWitness(source, partition, destination, last.start().log())
        .lostBeyond(last.witness())
        .map(last::brokenAt)
        .or(() -> own);
  }

  /** Whether a restored space begins here, and no operator has said where. */
  private static boolean isTakeover(
      OwnedPartition partition, Optional<Bookmark> own, String purpose) {
    return partition.inherited.filter(GroupNote::isOperators).isEmpty()
        && own.map(it -> it.start().purpose())
            .or(() -> partition.inherited.map(GroupNote::purpose))
            .filter(it -> !Purposes.areSame(it, purpose))
            .isPresent();
  }

  /** Tells the space where this stands, as soon as it can keep that. */
  private void tellStart() {
    if (hasToldStart || !destination.keepsOffsets()) return;
    // The bookmark keeps where the group began, which a reset after the backup can still lower.
    if (done > start.origin()) destination.startsAt(name(), done);
    else if (start.resets() > 0) destination.startsAt(name(), 0);
    hasToldStart = true;
  }

  private static boolean holds(OwnedPartition partition, Witness witness) {
    return partition.insistInSameTopic(() -> partition.probe.stillHolds(witness));
  }

  /**
   * A name for a batch with some records. It is the same for any owner that repeats the batch, also
   * after a restore, and another if an operator has it read again. It leaves out the start, which a
   * restored space may put before some rejected records.
   */
  public String nameOf(RecordBatch batch) {
    return "%s %d %d %d %s"
        .formatted(
            start.log(),
            partition.id.partition(),
            start.namesOf(start.resets()),
            batch.records().getLast().offset(),
            source.group);
  }

  /** As in {@link Destination#savedBelow}. */
  public String log() {
    return start.log();
  }

  /** A name for this reading of the partition, within which offsets only rise. */
  public String name() {
    return name(source, partition, start.log(), start.resets());
  }

  private static String name(Source source, OwnedPartition partition, String log, int resets) {
    return "%s %d %d %s".formatted(log, partition.id.partition(), resets, source.group);
  }

  /** Has a batch end just where one did that may have been saved. */
  public void repeatUpTo(long end) {
    if (end > done) repeatEnds.add(end);
  }

  /** Whether the present batch may have been saved. */
  public boolean isRepeating() {
    return !repeatEnds.isEmpty();
  }

  private long repeatEnd() {
    return isRepeating() ? repeatEnds.first() : done;
  }

  /** Waits for the first records that are not {@link #done}, and gives about a megabyte at most. */
  public RecordBatch next() {
    RecordBatch batch = checkedInTurn();
    checkGaps(batch.gaps());
    witnessEnd(batch);
    hasUncounted |= !destination.keepsOffsets();
    mark(batch.end(), false);
    if (witness != null && destination.keepsOffsets()) savedWitness.save(witness);
    return batch;
  }

  private RecordBatch checkedInTurn() {
    while (true) {
      RecordBatch batch = inTurn();
      // The check may meet a later leader, which knows of more partitions than the turn allowed
      // for.
      if (!followsInLog(batch)) fetchAgain();
      else if (source.brokers.leaders.mostPartitions(partition.topicId) <= partitions) return batch;
    }
  }

  /**
   * The consumer does not say which broker it has asked, nor about which topic of this name. Only a
   * check after its fetch shows that the log has both its records and those before them.
   */
  private boolean followsInLog(RecordBatch batch) {
    var records = batch.records();
    boolean isInLog =
        records.isEmpty()
            || (holds(partition, Witness.of(records.getLast()))
                && (witness != null || holds(partition, Witness.of(records.getFirst()))));
    if (witness != null && !holds(partition, witness)) throw lostEnd();
    return isInLog;
  }

  private void fetchAgain() {
    partition.retryAfter(
        "%s was read from a broker that no longer leads it".formatted(partition.id));
    partition.fetchAgain();
  }

  /** Moves past a batch, or past its first records. */
  public void done(RecordBatch batch) {
    done = batch.end();
    repeatEnds.headSet(done, true).clear();
    partition.done(batch);
    mark(done, false);
  }

  private RecordBatch inTurn() {
    while (true) {
      Optional<RecordBatch> free = partInTurn(fetched());
      if (free.isPresent()) return free.get();
      partition.sleep(TURN_POLL_MILLIS);
      partition.yieldRoom();
    }
  }

  private Optional<RecordBatch> partInTurn(RecordBatch batch) {
    partitions = partition.insist(partition::countInSameTopic);
    if (isRepeating()) return Optional.of(batch.upTo(repeatEnd()));
    if (partitions <= settledPartitions || batch.records().isEmpty()) return Optional.of(batch);
    var verdict =
        partition.insistInSameTopic(() ->
            source.order.judge(
                batch.records(),
                new Brokers.Shape(partition.topicId, partitions),
                partition::groupProgress));
    if (verdict.isSettled()) settledPartitions = partitions;
    return Optional.of(verdict.count()).filter(it -> it > 0).map(batch::first);
  }

  private RecordBatch fetched() {
    while (true) {
      tellStart();
      Optional<RecordBatch> batch = partition.awaitBatch(repeatEnd());
      if (batch.isPresent()) return batch.get();
      if (partition.isOutsideLog()) {
        requireInsideLog();
        fetchAgain();
      }
      // An old owner's late bookmark must not be the one that compaction keeps.
      if (System.nanoTime() - markedNanos >= BETWEEN_IDLE_MARKS.toNanos()) mark(repeatEnd(), false);
    }
  }

  private void checkGaps(List<Gap> gaps) {
    List<Gap> fatal =
        gaps.stream()
            .filter(it -> compaction == Compaction.STOP && it.end() > start.end())
            .toList();
    Optional<Gap> lost = partition.insistInSameTopic(() -> partition.probe.compacted(fatal));
    if (lost.isPresent()) {
      throw new KafkaException(
          "compaction has deleted unread records of %s, from offset %d. Give the topic a min.compaction.lag.ms that outlasts this reader's delays. To go on without them, %s"
              .formatted(partition.id, lost.get().from(), partition.howToReset("--to-current")));
    }
    if (hasMentionedCompaction || fatal.size() == gaps.size()) return;
    partition
        .insistInSameTopic(() -> partition.probe.compacted(gaps))
        .ifPresent(gap -> {
          hasMentionedCompaction = true;
          System.err.printf(
              "%s: compaction has deleted unread records from offset %d, so some keys have only their later ones%n",
              partition.id, gap.from());
        });
  }

  private void witnessEnd(RecordBatch batch) {
    long last = batch.end() - 1;
    if (witness != null && witness.offset() >= last) return;
    witness =
        !batch.records().isEmpty() && batch.records().getLast().offset() == last
            ? Witness.of(batch.records().getLast())
            : partition.insistInSameTopic(() -> partition.probe.witnessAt(last)).orElse(witness);
  }

  private void mark(long offeredEnd, boolean isBroken) {
    var bookmark =
        new Bookmark(start, done, offeredEnd, witness, settledPartitions, isBroken, hasUncounted);
    markedNanos = System.nanoTime();
    var _ =
        partition.insist(() -> {
          source.bookmarks.write(partition.id.partition(), bookmark);
          return true;
        });
  }

  /** The broker that refused the consumer's position may have been deposed. */
  private void requireInsideLog() {
    long oldest = partition.offset(Edge.OLDEST);
    if (done < oldest) {
      throw new KafkaException(
          "Kafka has deleted or lost the unread records of %s from offset %d to %d. To go on without them, %s"
              .formatted(partition.id, done, oldest - 1, partition.howToReset("--to-earliest")));
    }
    if (done > partition.offset(Edge.END) || (witness != null && !holds(partition, witness))) {
      throw lostEnd();
    }
  }

  /** The refusal is stored, since a log that has grown again may no longer show the loss. */
  private KafkaException lostEnd() {
    mark(done, true);
    if (witness == null && start.predatesLog()) {
      return new KafkaException(
          "%s: %s. To read those that Kafka has, %s"
              .formatted(
                  partition.id,
                  Resumption.PREDATES_LOG,
                  partition.howToReset("--to-offset " + done)));
    }
    Optional<Witness> lost = Optional.ofNullable(witness);
    // A space that has not come as far as the loss, as after a restore, needs the records between.
    String where =
        lost.flatMap(it -> partition.insistInSameTopic(() -> partition.probe.divergence(it)))
            .map(it -> String.valueOf(Math.min(it, done)))
            .orElse("FIRST_NEW_OFFSET");
    long read = Math.max(done, lost.map(it -> it.offset() + 1).orElse(0L));
    return new KafkaException(
        "%s no longer has the records that were read up to offset %d: Kafka has lost the end of its log, or the topic was made again. New records may have their offsets. %sTo read those, %s"
            .formatted(
                partition.id,
                read,
                done < read
                    ? "The space has come only to offset %d, so set no higher one. ".formatted(done)
                    : "",
                partition.howToReset("--to-offset " + where)));
  }
}
