package blackboard.topics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.utils.Utils;

/**
 * A compacted topic in which a connector keeps its progress. A group's offsets would not do, since
 * Kafka forgets them after some days.
 *
 * @param served the connector's own topic, whose count of replicas this one gets
 */
public record StateTopic(Brokers brokers, String name, int partitions, String served) {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "cleanup.policy",
          "compact",
          // Each start reads the newest segment whole, since that one is never compacted.
          "segment.bytes",
          String.valueOf(16 << 20),
          // A broker refuses a record that is dated over an hour ahead.
          "message.timestamp.type",
          "LogAppendTime",
          // Progress that a power cut took back would look like work that was never done.
          "flush.messages",
          "1");

  private static final Duration PATIENCE = Duration.ofSeconds(30);

  public Brokers.Shape createIfMissing() {
    var wanted =
        new NewTopic(name, Optional.of(partitions), brokers.replicas(served)).configs(SETTINGS);
    Brokers.Shape shape = awaitCreation(wanted);
    if (!brokers.isCompacted(name).orElse(true)) {
      throw new KafkaException(
          "the topic %s must have cleanup.policy=compact, or Kafka would delete the progress in it. Set that, and flush.messages=1"
              .formatted(name));
    }
    return shape;
  }

  private Brokers.Shape awaitCreation(NewTopic wanted) {
    var notices = new Notices();
    while (true) {
      try {
        return brokers.createIfMissing(wanted);
      } catch (NotEnoughReplicasException e) {
        notices.say("waiting: " + e.getMessage());
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      }
    }
  }

  /** Reads one partition, with all that was committed to it before this call. */
  public void read(int partition, BiConsumer<String, String> keyAndValue) {
    var id = new TopicPartition(name, partition);
    var log = new TopicIdPartition(brokers.leaders.requireShapeOf(name).id(), id);
    Census.Leader leader = brokers.leaders.leaderOf(log);
    long end = brokers.leaders.offset(log, BrokerLine.Edge.DECIDED_END);
    // A consumer that began at a deposed leader might never hear of its successor.
    String address = Utils.formatAddress(leader.broker().host(), leader.broker().port());
    try (var consumer = brokers.loneConsumer(Map.of("bootstrap.servers", address))) {
      consumer.assign(List.of(id));
      consumer.seekToBeginning(List.of(id));
      while (consumer.position(id) < end) {
        var records = consumer.poll(PATIENCE);
        if (records.nextOffsets().isEmpty()) throw new TimeoutException("cannot read " + id);
        for (var record : records) {
          if (record.key() == null || record.value() == null) continue;
          keyAndValue.accept(new String(record.key(), UTF_8), new String(record.value(), UTF_8));
        }
      }
    }
  }
}
