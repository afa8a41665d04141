package blackboard.topics;

import blackboard.topics.Backlogs.Entry;
import blackboard.topics.BrokerLine.Edge;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Keeps a key's records in order although the topic has gained partitions, which moves keys even
 * between the old ones. It reads ahead in all partitions, whoever owns them, and holds a record
 * back while another partition has an older one of its key to come.
 *
 * <p>Kafka does not say when a topic grew, so this is needed until the group has read all that was
 * written before the producers must have known the present count.
 */
final class KeyOrder implements AutoCloseable {

  private static final int MOST_ENTRIES = 400_000;
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int SAMPLED_RECORDS = 100;
  private static final Map<String, String> FIRST_RECORDS =
      Map.of(
          "auto.offset.reset",
          "earliest",
          "max.poll.records",
          String.valueOf(SAMPLED_RECORDS),
          "isolation.level",
          "read_uncommitted");
  private static final Duration SAMPLING_TIME = Duration.ofSeconds(10);
  private static final Duration READING_TIME = Duration.ofSeconds(1);

  /**
   * @param count how many of the records may go now
   * @param isSettled whether no record can overtake another until the topic grows again
   */
  record Verdict(int count, boolean isSettled) {}

  private record Question(
      List<Entry> next, int partitionCount, CompletableFuture<Verdict> verdict) {}

  private final Brokers brokers;
  private final String topic;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final Queue<Question> questions = new ConcurrentLinkedQueue<>();
  private KafkaConsumer<byte[], Boolean> consumer;
  private final Map<TopicPartition, Long> positions = new HashMap<>();
  private Uuid topicId = Uuid.ZERO_UUID;
  private List<TopicPartition> partitions = List.of();
  private Backlogs backlogs = new Backlogs(0, 0, Optional::empty);
  private List<Entry> newestPartitionsFirst = List.of();
  private long sampledEnd;
  private Map<TopicPartition, Long> lastEnds = Map.of();
  private long countSeenNanos;
  private Map<TopicPartition, Long> endsOfDoubt = Map.of();

  KeyOrder(Brokers brokers, String topic) {
    this.brokers = brokers;
    this.topic = topic;
    consumer = consumerOf(1);
  }

  private KafkaConsumer<byte[], Boolean> consumerOf(int partitionCount) {
    var settings = new HashMap<>(HeapShare.among(partitionCount).consumerSettings());
    // It is for a partition's owner to report records that are gone.
    settings.put("auto.offset.reset", "earliest");
    // It keeps no values, so a poll takes little room.
    settings.put("max.poll.records", "500");
    return brokers.loneConsumer(settings, (_, _) -> true);
  }

  /** Judges the next records of one partition, of which there must be some. */
  Verdict judge(
      List<ConsumerRecord<byte[], byte[]>> next,
      Brokers.Shape shape,
      Supplier<Map<TopicPartition, Long>> progress) {
    int partitionCount = shape.partitions();
    if (partitionCount == 1) return new Verdict(next.size(), true);
    List<Entry> entries = next.stream().map(KeyOrder::entryOf).toList();
    if (entries.stream().allMatch(it -> it.key() == Backlogs.NO_KEY)) {
      return new Verdict(next.size(), false);
    }
    var question = new Question(entries, partitionCount, new CompletableFuture<>());
    questions.add(question);
    lock.lock();
    try {
      topicId = shape.id();
      if (!question.verdict.isDone()) answerAll(progress);
      return question.verdict.resultNow();
    } finally {
      questions.remove(question);
      lock.unlock();
    }
  }

  /** All workers that wait share one look at the topic, which begins after their own fetches. */
  private void answerAll(Supplier<Map<TopicPartition, Long>> progress) {
    List<Question> asked = questions.stream().filter(it -> !it.verdict.isDone()).toList();
    int count = asked.stream().mapToInt(Question::partitionCount).max().orElseThrow();
    if (count > partitions.size()) {
      watch(IntStream.range(0, count).mapToObj(it -> new TopicPartition(topic, it)).toList());
    }
    Map<TopicPartition, Long> ends = offsets(partitions, Edge.END);
    Map<TopicPartition, Long> done = progress.get();
    List<Question> current =
        asked.stream().filter(it -> it.partitionCount == partitions.size()).toList();
    if (isSettled(done, ends)) {
      current.forEach(it -> it.verdict.complete(new Verdict(it.next.size(), true)));
    } else {
      readAhead(done, ends);
      lastEnds = ends;
      var counts = backlogs.mayGo(current.stream().map(Question::next).toList()).iterator();
      current.forEach(it -> it.verdict.complete(new Verdict(counts.next(), false)));
    }
    asked.forEach(it -> it.verdict.complete(new Verdict(0, false)));
  }

  private Map<TopicPartition, Long> offsets(List<TopicPartition> ids, Edge edge) {
    return brokers.leaders.offsets(
        ids.stream().map(it -> new TopicIdPartition(topicId, it)).toList(), edge);
  }

  private void watch(List<TopicPartition> all) {
    partitions = all;
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    consumer = consumerOf(all.size());
    consumer.assign(all);
    positions.clear();
    backlogs = new Backlogs(all.size(), Math.ceilDiv(MOST_ENTRIES, all.size()), this::partitioner);
    sampledEnd = 0;
    newestPartitionsFirst = List.of();
    countSeenNanos = System.nanoTime();
    endsOfDoubt = Map.of();
  }

  /**
   * Only the present count of partitions can send a key to the last one. Its oldest records are
   * asked, and not those that wait, so that all processes of a group agree.
   */
  private Optional<Partitioner> partitioner() {
    TopicPartition newest = partitions.getLast();
    long end = lastEnds.getOrDefault(newest, 0L);
    if (newestPartitionsFirst.size() < SAMPLED_RECORDS
        && end > sampledEnd
        && end > offsets(List.of(newest), Edge.OLDEST).getOrDefault(newest, 0L)) {
      try (var reader = brokers.loneConsumer(FIRST_RECORDS, (_, _) -> true)) {
        reader.assign(List.of(newest));
        var records = reader.poll(SAMPLING_TIME);
        if (records.nextOffsets().isEmpty()) throw new TimeoutException("cannot read " + newest);
        newestPartitionsFirst = records.records(newest).stream().map(KeyOrder::entryOf).toList();
        sampledEnd = end;
      }
    }
    return Stream.of(Partitioner.values()).filter(this::explainsSample).findFirst();
  }

  private boolean explainsSample(Partitioner partitioner) {
    return newestPartitionsFirst.stream()
        .allMatch(
            it -> it.key() == Backlogs.NO_KEY || it.isPlacedBy(partitioner, partitions.size()));
  }

  private boolean isSettled(Map<TopicPartition, Long> done, Map<TopicPartition, Long> ends) {
    if (System.nanoTime() - countSeenNanos < Backlogs.PRODUCERS_LAG.toNanos()) return false;
    if (endsOfDoubt.isEmpty()) endsOfDoubt = ends;
    return endsOfDoubt.entrySet().stream()
        .allMatch(it -> done.getOrDefault(it.getKey(), 0L) >= it.getValue());
  }

  private void readAhead(Map<TopicPartition, Long> done, Map<TopicPartition, Long> ends) {
    for (TopicPartition id : partitions) {
      long offset = done.getOrDefault(id, 0L);
      backlogs.dropBefore(id.partition(), offset);
      if (positions.getOrDefault(id, -1L) < offset) {
        consumer.seek(id, offset);
        positions.put(id, offset);
      }
    }
    long startNanos = System.nanoTime();
    while (wantsMore(ends) && System.nanoTime() - startNanos < READING_TIME.toNanos()) {
      var records = consumer.poll(POLL);
      // A deposed leader that lacks the position sends the consumer back to the oldest record.
      for (TopicPartition id : records.partitions()) {
        long known = positions.getOrDefault(id, 0L);
        records.records(id).stream()
            .filter(it -> it.offset() >= known)
            .forEach(it -> backlogs.add(entryOf(it)));
      }
      records.nextOffsets().forEach((id, next) -> positions.merge(id, next.offset(), Math::max));
      // A position also moves when the records at it have expired.
      if (records.isEmpty()) {
        partitions.forEach(id -> positions.merge(id, consumer.position(id), Math::max));
      }
    }
  }

  /** Lets the consumer fetch only from the partitions of which too little is known. */
  private boolean wantsMore(Map<TopicPartition, Long> ends) {
    ends.forEach(
        (id, end) -> backlogs.setWhole(id.partition(), positions.getOrDefault(id, 0L) >= end));
    var wanted = partitions.stream().filter(it -> backlogs.wantsMore(it.partition())).toList();
    consumer.pause(partitions);
    consumer.resume(wanted);
    return !wanted.isEmpty();
  }

  private static Entry entryOf(ConsumerRecord<byte[], ?> record) {
    boolean hasKey = record.key() != null && record.key().length > 0;
    long key = hasKey ? Partitioner.hashesOf(record.key()) : Backlogs.NO_KEY;
    return new Entry(record.partition(), record.offset(), key, record.timestamp());
  }

  @Override
  public void close() {
    // A worker that has outlasted its reader may still use the consumer.
    if (!lock.tryLock()) return;
    try {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    } finally {
      lock.unlock();
    }
  }
}
