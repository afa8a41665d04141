package blackboard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.node.command.CommandException;
import blackboard.topics.Brokers;
import blackboard.topics.OwnedPartition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * A compacted topic with the number of the last batch that each partition of the space has sent. A
 * group's offsets would not do, since Kafka forgets them after some days.
 *
 * <p>Each of its own partitions is a lane, which one process and one transactional id serve.
 */
final class ProgressTopic {
  /** A space's partition must always have the same lane, or its old sender would not be fenced. */
  static final int LANES = 4;

  private static final Duration POLL = Duration.ofMillis(100);

  final String name;
  private final Brokers brokers;
  private final String keyEnd;

  ProgressTopic(Connection connection, Brokers brokers) {
    this.brokers = brokers;
    name = connection.group() + ".progress";
    keyEnd = " for " + connection.identity();
  }

  void createIfMissing() {
    // Each start reads the newest segment whole, since that one is never compacted.
    var settings = Map.of("cleanup.policy", "compact", "segment.bytes", String.valueOf(16 << 20));
    int lanes =
        brokers.createIfMissing(
            new NewTopic(name, Optional.of(LANES), Optional.empty()).configs(settings));
    if (lanes != LANES) {
      throw new CommandException(
          "the topic %s must have %d partitions, not %d".formatted(name, LANES, lanes));
    }
  }

  ProducerRecord<byte[], byte[]> record(int partition, long batch) {
    return new ProducerRecord<>(
        name,
        partition % LANES,
        (partition + keyEnd).getBytes(UTF_8),
        Long.toString(batch).getBytes(UTF_8));
  }

  /** Gives each partition's last batch. The lane's earlier transactions must have ended. */
  Map<Integer, Long> read(OwnedPartition lane) {
    Map<Integer, Long> sent = new HashMap<>();
    try (var consumer = brokers.consumer(Optional.empty())) {
      List<TopicPartition> own = List.of(lane.id);
      consumer.assign(own);
      consumer.seekToBeginning(own);
      long end = Objects.requireNonNull(consumer.endOffsets(own).get(lane.id));
      while (consumer.position(lane.id) < end) {
        lane.requireOwned();
        for (var record : consumer.poll(POLL)) {
          String key = new String(record.key(), UTF_8);
          if (key.endsWith(keyEnd)) {
            sent.put(
                Integer.parseInt(key, 0, key.indexOf(' '), 10),
                Long.parseLong(new String(record.value(), UTF_8)));
          }
        }
      }
    }
    return sent;
  }
}
