package blackboard.topics;

import blackboard.topics.Bookmark.Witness;
import blackboard.topics.RecordBatch.Gap;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Asks a partition's leader what its log holds at single offsets. Any thread may use it. */
final class LogProbe implements AutoCloseable {
  /** A broker then sends just one of the producers' batches, and hides no aborted one. */
  private static final Map<String, String> ONE_BATCH =
      Map.of(
          "max.partition.fetch.bytes", "1",
          "fetch.max.wait.ms", "0",
          "isolation.level", "read_uncommitted",
          "client.rack", "");

  private static final int MOST_CONSUMERS = 8;
  private static final Duration CALL_TIME = Duration.ofSeconds(10);

  /**
   * A batch's records from some offset on, and its end. It may unpack to any size, so each value is
   * only a hash.
   */
  private record Found(List<ConsumerRecord<byte[], Long>> records, OffsetAndMetadata end) {
    Optional<ConsumerRecord<byte[], Long>> at(long offset) {
      return records.stream().findFirst().filter(it -> it.offset() == offset);
    }
  }

  private final Brokers brokers;
  private final Semaphore turns = new Semaphore(MOST_CONSUMERS, true);
  private final Deque<KafkaConsumer<byte[], Long>> idle = new ConcurrentLinkedDeque<>();
  private final Deque<MarkerProbe> idleMarkerProbes = new ConcurrentLinkedDeque<>();

  LogProbe(Brokers brokers) {
    this.brokers = brokers;
  }

  static Witness witnessOf(ConsumerRecord<byte[], byte[]> record) {
    return witnessOf(record, hashOf(record.value()));
  }

  private static Witness witnessOf(ConsumerRecord<byte[], ?> record, @Nullable Long valueHash) {
    var parts =
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(record.timestamp())
            .putLong(hashOf(record.key()))
            .putLong(Objects.requireNonNullElse(valueHash, 0L));
    return new Witness(record.offset(), record.leaderEpoch().orElse(null), hashOf(parts.array()));
  }

  private static long hashOf(byte @Nullable [] bytes) {
    var hash = new CRC32C();
    if (bytes != null) hash.update(bytes);
    return hash.getValue();
  }

  /** Empty if the offset lies outside the log. */
  Optional<Witness> witnessAt(TopicPartition id, long offset) {
    return ask(id, log -> offset < log.end() ? log.read(offset) : Optional.<Found>empty())
        .map(found ->
            found
                .at(offset)
                .map(it -> witnessOf(it, it.value()))
                .orElseGet(() -> new Witness(offset, found.end.leaderEpoch().orElse(null), null)));
  }

  /**
   * Whether the log is still the one that had a witness. If its record has expired or was compacted
   * away, the leaders' epochs alone decide.
   */
  boolean stillHolds(TopicPartition id, Witness witness) {
    return stillHolds(id, witness, hash -> Objects.equals(hash, witness.hash()));
  }

  /** The same, for a caller that has only a part of the hash. */
  boolean stillHolds(TopicPartition id, Witness witness, Predicate<@Nullable Long> isItsHash) {
    return ask(
        id,
        log ->
            log.divergence(witness).isEmpty()
                && log.read(witness.offset())
                    .flatMap(it -> it.at(witness.offset()))
                    .map(it -> isItsHash.test(witnessOf(it, it.value()).hash()))
                    .orElse(true));
  }

  /** The first offset that was written anew since a witness was read, if Kafka knows it. */
  Optional<Long> divergence(TopicPartition id, Witness witness) {
    return ask(id, log -> log.divergence(witness)).filter(it -> it >= 0);
  }

  /** A gap that compaction has left, unlike those of transactions' markers and aborted records. */
  Optional<Gap> compacted(TopicPartition id, List<Gap> gaps) {
    if (gaps.isEmpty()) return Optional.empty();
    if (brokers.isCompacted(id.topic()).orElse(true))
      return ask(id, log -> firstCompacted(log, gaps));
    // A topic may have been compacted for a while, which one gap shows as well as all.
    Optional<Gap> widest = gaps.stream().max(Comparator.comparingLong(it -> it.end() - it.from()));
    return ask(id, log -> widest.filter(gap -> log.lacksSome(gap, _ -> true)));
  }

  private Optional<Gap> firstCompacted(Log log, List<Gap> gaps) {
    TopicDescription topic = brokers.description(log.id.topic());
    Node leader =
        topic.partitions().stream()
            .filter(it -> it.partition() == log.id.partition())
            .findAny()
            .map(it -> it.leader())
            .filter(it -> !it.isEmpty())
            .orElseThrow(() -> new LeaderNotAvailableException(log.id + " has no leader"));
    var id = new TopicIdPartition(topic.topicId(), log.id);
    MarkerProbe markers =
        Objects.requireNonNullElseGet(idleMarkerProbes.pollFirst(), brokers::markerProbe);
    try {
      Optional<Gap> first =
          gaps.stream()
              .filter(gap -> log.lacksSome(gap, offset -> markers.isMarker(leader, id, offset)))
              .findFirst();
      idleMarkerProbes.addFirst(markers);
      return first;
    } catch (RuntimeException e) {
      markers.close();
      throw e;
    }
  }

  private <T> T ask(TopicPartition id, Function<Log, T> question) {
    turns.acquireUninterruptibly();
    try {
      var consumer =
          Objects.requireNonNullElseGet(
              idle.pollFirst(), () -> brokers.loneConsumer(ONE_BATCH, (_, value) -> hashOf(value)));
      try {
        if (!consumer.assignment().equals(Set.of(id))) consumer.assign(List.of(id));
        T answer = question.apply(new Log(consumer, id));
        idle.addFirst(consumer);
        return answer;
      } catch (RuntimeException e) {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
        throw e;
      }
    } finally {
      turns.release();
    }
  }

  private record Log(KafkaConsumer<byte[], Long> consumer, TopicPartition id) {
    /** It also drops what the consumer has fetched ahead, whose reply came before this one's. */
    long end() {
      long end = Objects.requireNonNull(consumer.endOffsets(List.of(id), CALL_TIME).get(id));
      consumer.seek(id, Long.MAX_VALUE);
      consumer.pause(List.of(id));
      var _ = consumer.poll(Duration.ZERO);
      consumer.resume(List.of(id));
      return end;
    }

    /** Empty if the epochs agree, and -1 if they do not say where the logs part. */
    Optional<Long> divergence(Witness witness) {
      var after =
          new OffsetAndMetadata(witness.offset() + 1, Optional.ofNullable(witness.epoch()), "");
      // The consumer then asks no leader that is older than the witness.
      consumer.seek(id, after);
      long end = end();
      try {
        consumer.seek(id, after);
        var _ = consumer.position(id, CALL_TIME);
        return Optional.of(end).filter(_ -> end < after.offset());
      } catch (LogTruncationException e) {
        OffsetAndMetadata parting = e.divergentOffsets().get(id);
        return Optional.of(parting == null ? -1 : parting.offset());
      }
    }

    /** Empty if the offset has expired. */
    Optional<Found> read(long offset) {
      consumer.seek(id, offset);
      try {
        var records = consumer.poll(CALL_TIME);
        OffsetAndMetadata end = records.nextOffsets().get(id);
        if (end == null) throw new TimeoutException("cannot read " + id + " at offset " + offset);
        return Optional.of(new Found(records.records(id), end));
      } catch (OffsetOutOfRangeException _) {
        return Optional.empty();
      }
    }

    /**
     * A marker is a batch of one offset, with no record that a consumer is shown. So is a
     * producer's last batch, which stays when it has been emptied.
     */
    boolean lacksSome(Gap gap, LongPredicate isMarker) {
      long offset = gap.from();
      while (offset < gap.end()) {
        Found found = read(offset).orElse(null);
        if (found == null) return false;
        if (found.records.isEmpty()) {
          if (found.end.offset() != offset + 1 || !isMarker.test(offset)) return true;
          offset++;
        }
        for (var record : found.records) {
          if (offset < gap.end() && record.offset() != offset++) return true;
        }
      }
      return false;
    }
  }

  @Override
  public void close() {
    for (var it = idleMarkerProbes.poll(); it != null; it = idleMarkerProbes.poll()) it.close();
    for (var it = idle.poll(); it != null; it = idle.poll()) {
      it.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
