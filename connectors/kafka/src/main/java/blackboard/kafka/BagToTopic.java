package blackboard.kafka;

import blackboard.client.streams.Drainer;
import blackboard.topics.Brokers;
import blackboard.topics.OwnedPartition;
import blackboard.topics.TopicReader;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * Moves a bag to a topic. The group only shares out the lanes. What keeps a batch from being sent
 * twice is the number that each {@link LaneSender} commits with it.
 */
final class BagToTopic {
  private static final int MOST_TUPLES = 10_000;

  /** What all partitions' open batches hold together. */
  private static final int OPEN_TUPLES = 500_000;

  private static final int OPEN_BYTES = 32 << 20;

  /** A batch cannot shrink, and under a quota it may need longer than Kafka's usual minute. */
  private static final Map<String, String> PATIENT =
      Map.of(
          "transaction.timeout.ms", "600000",
          "delivery.timeout.ms", "600000",
          "max.block.ms", "600000");

  private static final Duration LONG_ATTEMPT = Duration.ofSeconds(50);

  private final Connection connection;
  private final Brokers brokers;
  private final boolean mayResend;
  private final ProgressTopic progress;
  private final Drainer drainer;

  BagToTopic(Connection connection, Brokers brokers, boolean mayResend) {
    this.connection = connection;
    this.brokers = brokers;
    this.mayResend = mayResend;
    progress = new ProgressTopic(connection, brokers);
    int partitions = connection.space().spec().partitions();
    drainer =
        new Drainer(
            connection.space(),
            connection.type(),
            "kafka %s %s".formatted(connection.topic(), connection.group()),
            Math.min(MOST_TUPLES, OPEN_TUPLES / partitions),
            OPEN_BYTES / partitions);
  }

  void run() {
    TopicReader.follow(brokers, progress.name, connection.group(), this::serve);
  }

  /** After any failure only a new producer can learn how the last transaction ended. */
  private void serve(OwnedPartition lane) {
    if (connection.isRestored()) lane.succeed(connection::succeeds);
    var _ =
        lane.insist(() -> {
          progress.requireUnchanged();
          progress.requireOwn(lane);
          return true;
        });
    lane.claim(connection.identity());
    boolean mayHaveTimedOut = false;
    while (true) {
      long startNanos = System.nanoTime();
      try {
        sendWithNewProducer(lane, mayHaveTimedOut ? PATIENT : Map.of());
        return;
      } catch (KafkaException e) {
        if (Brokers.causes(e).anyMatch(BagToTopic::needsOperator)) throw e;
        mayHaveTimedOut = System.nanoTime() - startNanos > LONG_ATTEMPT.toNanos();
        lane.retryAfter(Brokers.explain(e));
      }
    }
  }

  private void sendWithNewProducer(OwnedPartition lane, Map<String, String> timeouts) {
    var producer =
        brokers.producer(
            timeouts, Map.of("transactional.id", connection.group() + "." + lane.id.partition()));
    try {
      // Nothing is leased while the topic is missing or forbidden, since only this group could free
      // it.
      var _ = producer.partitionsFor(connection.topic());
      brokers.requireWritable(connection.topic());
      producer.initTransactions();
      new LaneSender(connection, lane, producer, progress, drainer, mayResend).run();
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private static boolean needsOperator(Throwable failure) {
    return failure instanceof AuthenticationException
        || failure instanceof AuthorizationException
        || failure instanceof ConfigException
        || failure instanceof InvalidTopicException
        || failure instanceof InvalidRecordException
        || failure instanceof RecordTooLargeException
        || failure instanceof UnsupportedVersionException;
  }
}
