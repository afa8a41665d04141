package blackboard.topics;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Makes Kafka's clients, with the user's settings wherever no promise depends on ours. */
public final class Brokers implements AutoCloseable {
  private static final Map<String, String> FIXED_FOR_CONSUMERS =
      Map.of(
          "enable.auto.commit", "false",
          "auto.offset.reset", "none",
          "isolation.level", "read_committed",
          "allow.auto.create.topics", "false");
  private static final Map<String, String> FIXED_FOR_PRODUCERS =
      Map.of("enable.idempotence", "true", "acks", "all");

  /** A busy partition that is resumed has to wait for the open fetch of the idle ones. */
  private static final Map<String, String> USUAL_FOR_CONSUMERS =
      Map.of("fetch.max.wait.ms", "20", "max.poll.records", "20000", "receive.buffer.bytes", "-1");

  private static final Map<String, String> USUAL_FOR_PRODUCERS =
      Map.of("batch.size", "131072", "linger.ms", "100", "send.buffer.bytes", "-1");

  private final Map<String, String> given = new HashMap<>();
  private @Nullable Admin admin;

  /** What a command does with the brokers. */
  public interface Action {
    void run(Brokers brokers);
  }

  private Brokers(TopicOptions options) throws IOException {
    if (options.config != null) {
      var file = new Properties();
      try (Reader text = Files.newBufferedReader(options.config)) {
        file.load(text);
      }
      file.stringPropertyNames().forEach(name -> given.put(name, file.getProperty(name)));
    }
    FIXED_FOR_CONSUMERS.forEach(this::requireOrAbsent);
    FIXED_FOR_PRODUCERS.forEach(this::requireOrAbsent);
    if (given.containsKey("group.id") || given.containsKey("transactional.id")) {
      throw new IllegalArgumentException(
          "leave group.id and transactional.id out of --kafka-config; --group gives both");
    }
    given.put("bootstrap.servers", options.servers);
  }

  /** Runs an action, and words Kafka's failures for the user. */
  public static void use(TopicOptions options, Action action) throws IOException {
    try (var brokers = new Brokers(options)) {
      action.run(brokers);
    } catch (KafkaException e) {
      throw new IOException(explain(e), e);
    }
  }

  private void requireOrAbsent(String name, String value) {
    if (!given.getOrDefault(name, value).strip().equalsIgnoreCase(value)) {
      throw new IllegalArgumentException(
          "leave %s out of --kafka-config; it must be %s, or records could be lost or doubled"
              .formatted(name, value));
    }
  }

  /** A consumer in a group, or else one whose caller assigns its partitions. */
  public KafkaConsumer<byte[], byte[]> consumer(Optional<String> group) {
    Map<String, Object> all = settings(USUAL_FOR_CONSUMERS, FIXED_FOR_CONSUMERS);
    group.ifPresentOrElse(name -> all.put("group.id", name), () -> all.remove("group.instance.id"));
    // Under the newer protocol only the brokers may set this.
    if (!given.getOrDefault("group.protocol", "").strip().equalsIgnoreCase("consumer")) {
      all.putIfAbsent("session.timeout.ms", "10000");
    }
    return new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  public KafkaProducer<byte[], byte[]> producer(Optional<String> transactionalId) {
    Map<String, Object> all = settings(USUAL_FOR_PRODUCERS, FIXED_FOR_PRODUCERS);
    transactionalId.ifPresent(id -> all.put("transactional.id", id));
    return new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private Map<String, Object> settings(Map<String, String> usual, Map<String, String> fixed) {
    Map<String, Object> all = new HashMap<>(usual);
    all.putAll(given);
    all.putAll(fixed);
    return all;
  }

  private synchronized Admin admin() {
    if (admin == null) admin = Admin.create(settings(Map.of(), Map.of()));
    return admin;
  }

  public TopicDescription describe(String topic) {
    return Objects.requireNonNull(
        await(admin().describeTopics(List.of(topic)).allTopicNames()).get(topic));
  }

  @Nullable OffsetAndMetadata committed(String group, TopicPartition partition) {
    return await(admin().listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .get(partition);
  }

  /**
   * Returns the topic's count of partitions. It asks first, so that a user who has made the topic
   * needs no right to create one.
   */
  public int createIfMissing(NewTopic topic) {
    try {
      return describe(topic.name()).partitions().size();
    } catch (UnknownTopicOrPartitionException _) {
      try {
        await(admin().createTopics(List.of(topic)).all());
      } catch (TopicExistsException _) {
        // Another thread or process was first.
      }
      return topic.numPartitions();
    }
  }

  /** Waits for one of Kafka's futures, and throws its own failure. */
  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException known ? known : new KafkaException(e.getCause());
    }
  }

  /** Kafka's own message often says only which step failed, so this adds its causes. */
  public static String explain(KafkaException failure) {
    return causes(failure)
        .map(it ->
            it instanceof KafkaException && it.getMessage() != null
                ? it.getMessage()
                : it.toString())
        .distinct()
        .collect(Collectors.joining(": "));
  }

  /** A failure, and all that led to it. */
  public static Stream<Throwable> causes(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }

  @Override
  public synchronized void close() {
    if (admin != null) admin.close(Duration.ZERO);
  }
}
