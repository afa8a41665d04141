package blackboard.topics;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a topic, for as long as its group gives it to this process. It stands between
 * its worker and the {@link TopicReader}'s thread, which alone may use the consumer. The methods
 * that wait throw {@link Revoked} once the worker must stop.
 */
public final class OwnedPartition {
  /** Ends a worker whose partition goes to another process, or whose process stops. */
  public static final class Revoked extends RuntimeException {}

  /** A poll may bring this many batches too much. The rest is dropped, and fetched again. */
  private static final int MOST_BATCHES_WAITING = 8;

  /**
   * The consumer may keep a record of so many batches for each partition: an eighth of the heap.
   */
  private static final int MOST_BATCHES_KEPT = 4;

  /** Each record counts for this on top of its bytes, which bounds the count of tiny ones. */
  private static final int RECORD_BYTES = 48;

  private static final long RETRY_MILLIS = 500;

  private static final long CLAIM_POLL_MILLIS = 100;

  private static final long IDLE_MILLIS = 5000;

  public final TopicPartition id;

  /** A topic that is made again under its name counts from 0, and has another id. */
  public final Uuid topicId;

  final TopicIdPartition log;
  final LogProbe probe;

  /** What the group had committed when this process got the partition. */
  public final Optional<GroupNote> inherited;

  private final Brokers brokers;
  private final String group;
  private final Notices notices;
  private final ArrayDeque<ConsumerRecord<byte[], byte[]>> waiting = new ArrayDeque<>();
  private String purpose = "";
  private Predicate<String> isFormerPurpose = _ -> false;
  private boolean isRestored;
  private volatile int batchBytes;
  private long waitingBytes;
  private long repeatEnd;
  private long doneOffset;
  private long fetchedOffset;
  private boolean isStarted;
  private boolean needsSeek;
  private boolean endsAtLargeRecord;
  private boolean isIdle;
  private boolean isCrowded;
  private boolean isOutsideLog;
  private boolean isRevoked;

  // These are compared by identity, since each of a worker's commits is a test of its ownership.
  private @Nullable OffsetAndMetadata wanted;
  private @Nullable OffsetAndMetadata committed;
  private boolean isCommitting;

  OwnedPartition(
      Brokers brokers,
      String group,
      TopicPartition id,
      Brokers.Shape topic,
      Optional<GroupNote> inherited,
      Notices notices) {
    this.brokers = brokers;
    this.group = group;
    this.id = id;
    topicId = topic.id();
    log = new TopicIdPartition(topicId, id);
    probe = new LogProbe(brokers, log);
    batchBytes = HeapShare.among(topic.partitions()).batchBytes();
    this.inherited = inherited;
    this.notices = notices;
    doneOffset = inherited.map(GroupNote::offset).orElse(0L);
  }

  /**
   * Lets a restored space take the group over from these purposes. It must come before any claim.
   */
  public void succeed(Predicate<String> formerPurposes) {
    isFormerPurpose = formerPurposes;
    isRestored = true;
  }

  /**
   * For a group whose own topic knows nothing of it. A backup holds no progress of a new group,
   * which would repeat the old one's work. The other partitions wait for the first.
   */
  public void requireHistoryIfRestored() {
    if (isRestored && id.partition() == 0 && inherited.isEmpty()) {
      throw new KafkaException(
          "Kafka knows no progress of the group %s. With --restored, give the --group that served the original space, whose name a default group has; docs/kafka.md lists those. To begin anew, leave out --restored"
              .formatted(group));
    }
  }

  /** How far the group has come in each partition, leaving out what it read for a former space. */
  Map<TopicPartition, Long> groupProgress() {
    Map<TopicPartition, Long> done = new HashMap<>();
    brokers
        .committed(group)
        .forEach((each, stored) ->
            GroupNote.read(stored, topicId)
                .filter(it -> it.countsFor(purpose))
                .ifPresent(it -> done.put(each, it.offset())));
    return done;
  }

  /** Notes what the group is for. Sharing it with another purpose would split the records. */
  public void claim(String purpose) {
    serve(purpose);
    announce("");
  }

  /** The same, but it is stored only with the next note. */
  void serve(String purpose) {
    String known =
        purposeIn(inherited)
            .orElseGet(() -> id.partition() == 0 ? purpose : awaitFirstPartitionsPurpose());
    requireSame(known, purpose);
    this.purpose = purpose;
  }

  /** Stops a worker whose destination is no longer the one that it {@link #claim claimed}. */
  public void requirePurpose(String now) {
    if (!Purposes.areSame(purpose, now)) throw servesAnother(purpose, now);
    purpose = now;
  }

  /** Stops a worker whose group is known to have served something else. */
  public void requireSame(String served, String wanted) {
    if (!Purposes.areSame(served, wanted) && !isFormerPurpose.test(served))
      throw servesAnother(served, wanted);
  }

  private KafkaException servesAnother(String served, String wanted) {
    return new KafkaException(
        "the group %s has served %s, and this is %s. Use another --group; after a restore, see docs/kafka.md"
            .formatted(group, served, wanted));
  }

  /** Rivals that join a new group together each get some partitions, so one must decide for all. */
  private String awaitFirstPartitionsPurpose() {
    var first = new TopicPartition(id.topic(), 0);
    while (true) {
      Optional<String> known =
          purposeIn(insist(() -> GroupNote.read(brokers.committed(group).get(first), topicId)));
      if (known.isPresent()) return known.get();
      var _ = insist(this::countInSameTopic);
      sleep(CLAIM_POLL_MILLIS);
    }
  }

  private static Optional<String> purposeIn(Optional<GroupNote> note) {
    return note.map(GroupNote::purpose).filter(it -> !it.isEmpty());
  }

  /**
   * Returns the topic's count of partitions, and throws if it was made again. Kafka's consumer
   * would keep its position in the new one, and so skip records.
   */
  int countInSameTopic() {
    Brokers.Shape now = brokers.leaders.shapeAround(log);
    if (!now.id().equals(topicId)) throw remade();
    batchBytes = HeapShare.among(now.partitions()).batchBytes();
    return now.partitions();
  }

  long offset(BrokerLine.Edge edge) {
    return insistInSameTopic(() -> brokers.leaders.offset(log, edge));
  }

  /**
   * As {@link #insist}, for a question about the log, which would wait in vain for a deleted one.
   */
  <T> T insistInSameTopic(Supplier<T> question) {
    return insist(() -> {
      try {
        return question.get();
      } catch (RetriableException e) {
        var _ = countInSameTopic();
        throw e;
      }
    });
  }

  KafkaException remade() {
    return new KafkaException(
        "the topic %s was deleted and made again, and any unread records went with it. To read the new one, %s"
            .formatted(id.topic(), howToReset(id.topic(), "--to-earliest")));
  }

  String howToReset(String whereTo) {
    return howToReset(id.topic() + ":" + id.partition(), whereTo);
  }

  private String howToReset(String what, String whereTo) {
    return "stop the group's readers and run: kafka-consumer-groups.sh --bootstrap-server BROKER --group %s --topic %s --reset-offsets %s --execute"
        .formatted(group, what, whereTo);
  }

  /** Claims the partition, and starts to fetch. The last owner's note stays for the next. */
  synchronized void startAt(long offset) {
    doneOffset = offset;
    fetchedOffset = offset;
    isStarted = true;
    needsSeek = true;
    announce(predecessorsNote());
  }

  /** What the last owner has announced, unless it served the space from before a restore. */
  public String predecessorsNote() {
    return inherited.filter(it -> it.countsFor(purpose)).map(GroupNote::text).orElse("");
  }

  /**
   * Gives the first records that are not {@link #done}, which end before an offset only if they
   * fill a batch. It may give up after a while, and does at once if no more can come.
   */
  synchronized Optional<RecordBatch> awaitBatch(long leastEnd) {
    repeatEnd = leastEnd;
    BooleanSupplier isReady =
        () ->
            (fetchedOffset > doneOffset && fetchedOffset >= leastEnd)
                || waitingBytes >= wantedBytes();
    long startNanos = System.nanoTime();
    isIdle = true;
    awaitUntil(() ->
        isReady.getAsBoolean()
            || isOutsideLog
            || (System.nanoTime() - startNanos) / 1_000_000 >= IDLE_MILLIS);
    isIdle = false;
    return isReady.getAsBoolean() ? Optional.of(firstBatch()) : Optional.empty();
  }

  /** A batch that is repeated must be whole, although its first owner may have had more room. */
  private int wantedBytes() {
    return doneOffset < repeatEnd ? HeapShare.MOST_BATCH_BYTES : batchBytes;
  }

  private RecordBatch firstBatch() {
    var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    long bytes = 0;
    for (var record : waiting) {
      if (bytes >= wantedBytes()) return new RecordBatch(doneOffset, record.offset(), records);
      records.add(record);
      bytes += size(record);
    }
    return new RecordBatch(doneOffset, fetchedOffset, records);
  }

  /** Moves past a batch. The group learns of that soon. */
  synchronized void done(RecordBatch batch) {
    batch.records().forEach(_ -> waitingBytes -= size(waiting.remove()));
    doneOffset = batch.end();
    wanted = new GroupNote(doneOffset, purpose, "").toStore(topicId);
  }

  /** Returns once the group has stored a note. Any later owner inherits it, or a newer one. */
  public synchronized void announce(String note) {
    var announcement = new GroupNote(doneOffset, purpose, note).toStore(topicId);
    wanted = announcement;
    awaitUntil(() -> committed == announcement);
  }

  /** Says why an attempt has failed, and waits for the time of the next. */
  public void retryAfter(String trouble) {
    requireOwned();
    notices.say("waiting: " + trouble);
    sleep(RETRY_MILLIS);
  }

  /** Repeats a call to Kafka for as long as its failure may pass. */
  public <T> T insist(Supplier<T> call) {
    while (true) {
      try {
        return call.get();
      } catch (RetriableException e) {
        retryAfter(Brokers.explain(e));
      }
    }
  }

  /** Prints a line, unless the same or too many have been printed lately. */
  public void say(String text) {
    notices.say(id + ": " + text);
  }

  public synchronized void sleep(long millis) {
    long startNanos = System.nanoTime();
    for (long left = millis;
        left > 0;
        left = millis - (System.nanoTime() - startNanos) / 1_000_000) {
      await(left);
    }
  }

  public synchronized boolean isRevoked() {
    return isRevoked;
  }

  public synchronized void requireOwned() {
    if (isRevoked) throw new Revoked();
  }

  private void awaitUntil(BooleanSupplier condition) {
    requireOwned();
    while (!condition.getAsBoolean()) await(IDLE_MILLIS);
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller has the loop.
  private void await(long millis) {
    requireOwned();
    try {
      wait(millis);
    } catch (InterruptedException _) {
      throw new Revoked();
    }
    requireOwned();
  }

  private static int size(ConsumerRecord<byte[], byte[]> record) {
    int bytes = RECORD_BYTES + record.serializedKeySize() + record.serializedValueSize();
    for (Header header : record.headers()) {
      bytes +=
          RECORD_BYTES
              + header.key().length()
              + (header.value() == null ? 0 : header.value().length);
    }
    return bytes;
  }

  synchronized void fetched(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {
    endsAtLargeRecord =
        !records.isEmpty() && size(records.getLast()) > MOST_BATCHES_KEPT * batchBytes;
    if (needsSeek) return;
    fetchedOffset = nextOffset;
    for (var record : records) {
      if (!hasRoom(record.offset(), MOST_BATCHES_WAITING)) {
        fetchedOffset = record.offset();
        needsSeek = true;
        break;
      }
      waiting.add(record);
      waitingBytes += size(record);
    }
    notifyAll();
  }

  /** Says whether the last fetch ended so. The consumer's position then counts for nothing. */
  synchronized boolean giveUpPositionAtLargeRecord() {
    needsSeek |= endsAtLargeRecord;
    return endsAtLargeRecord;
  }

  /** Ends the fetching, since the log lacks the consumer's position, unless that was given up. */
  synchronized void fellOutsideLog() {
    isOutsideLog |= !needsSeek;
    notifyAll();
  }

  synchronized boolean isOutsideLog() {
    return isOutsideLog;
  }

  synchronized OptionalLong takeSeek() {
    boolean isDue = needsSeek;
    needsSeek = false;
    return isDue ? OptionalLong.of(fetchedOffset) : OptionalLong.empty();
  }

  synchronized boolean wantsRecords() {
    // Half of a repeated batch is of no use, and would keep its room for good.
    boolean mayFetch = !isCrowded || (waitingBytes > 0 && fetchedOffset < repeatEnd);
    return isStarted && !needsSeek && !isOutsideLog && mayFetch && hasRoom(fetchedOffset, 2);
  }

  /** All that it holds if that is more than its share, and otherwise 0. */
  synchronized long oversizedBytes() {
    return waitingBytes > (MOST_BATCHES_WAITING + 1L) * batchBytes ? waitingBytes : 0;
  }

  synchronized void setCrowded(boolean isCrowded) {
    this.isCrowded = isCrowded;
  }

  /** For a worker that waits for another partition, which may need its room to go on. */
  synchronized void yieldRoom() {
    if (!isCrowded || oversizedBytes() == 0 || isOutsideLog) return;
    fetchAgain();
  }

  /** Drops all that is not {@link #done}. */
  synchronized void fetchAgain() {
    isOutsideLog = false;
    waiting.clear();
    waitingBytes = 0;
    fetchedOffset = doneOffset;
    needsSeek = true;
  }

  private boolean hasRoom(long offset, int batches) {
    return waitingBytes < (long) batches * batchBytes
        || (offset < repeatEnd && waitingBytes < wantedBytes());
  }

  /** Whether its worker may soon want something of the consumer. */
  synchronized boolean isBusy() {
    return isStarted && (!isIdle || fetchedOffset > doneOffset);
  }

  /** What to commit now, if anything. {@link #commitEnded} must follow. */
  synchronized Optional<OffsetAndMetadata> beginCommit() {
    Optional<OffsetAndMetadata> due = uncommitted().filter(_ -> !isCommitting);
    isCommitting |= due.isPresent();
    return due;
  }

  synchronized void commitEnded(OffsetAndMetadata offset, boolean isStored) {
    isCommitting = false;
    if (isStored) committed = offset;
    notifyAll();
  }

  synchronized Optional<OffsetAndMetadata> uncommitted() {
    return Optional.ofNullable(wanted).filter(it -> it != committed);
  }

  synchronized void revoke() {
    isRevoked = true;
    notifyAll();
  }
}
