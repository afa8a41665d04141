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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Makes Kafka's clients, with the user's settings wherever no promise depends on ours. */
public final class Brokers implements AutoCloseable {
  private static final String SERVERS = "bootstrap.servers";
  private static final Map<String, String> FIXED_FOR_CONSUMERS =
      Map.of(
          "enable.auto.commit", "false",
          "auto.offset.reset", "none",
          "isolation.level", "read_committed",
          "allow.auto.create.topics", "false");
  private static final Map<String, String> FIXED_FOR_PRODUCERS =
      Map.of("enable.idempotence", "true", "acks", "all");

  private static final Map<String, String> USUAL_FOR_CONSUMERS =
      Map.of(
          // A busy partition that is resumed has to wait for the open fetch of the idle ones.
          "fetch.max.wait.ms", "20",
          "max.poll.records", "20000",
          // An added partition goes unread for so long.
          "metadata.max.age.ms", "5000",
          "receive.buffer.bytes", "-1");

  private static final Map<String, String> USUAL_FOR_PRODUCERS =
      Map.of("batch.size", "131072", "linger.ms", "100", "send.buffer.bytes", "-1");

  private final Map<String, String> given = new HashMap<>();
  private final Map<String, SharedCall<TopicDescription>> descriptions = new ConcurrentHashMap<>();
  private final Map<String, SharedCall<Map<TopicPartition, OffsetAndMetadata>>> commits =
      new ConcurrentHashMap<>();

  /** By id. A client that is made later starts from these too, since the given ones may be gone. */
  private final Map<Integer, String> heardOf = new ConcurrentHashMap<>();

  private @Nullable Admin admin;

  final Leaders leaders =
      new Leaders(() -> await(admin().describeCluster().nodes()), this::lineToListed);

  /** What a command does with the brokers. */
  public interface Action {
    void run(Brokers brokers);
  }

  /** A topic's id, and its count of partitions. */
  public record Shape(Uuid id, int partitions) {}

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
    given.put(SERVERS, options.servers);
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

  KafkaConsumer<byte[], byte[]> consumer(String group, HeapShare share) {
    Map<String, Object> all = settings(share.consumerSettings(), FIXED_FOR_CONSUMERS);
    USUAL_FOR_CONSUMERS.forEach(all::putIfAbsent);
    all.put("group.id", group);
    // Under the newer protocol only the brokers may set this.
    if (!given.getOrDefault("group.protocol", "").strip().equalsIgnoreCase("consumer")) {
      all.putIfAbsent("session.timeout.ms", "10000");
    }
    return opening(
        () -> new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer()));
  }

  /** A consumer whose caller assigns its partitions. It fetches only while it is called. */
  KafkaConsumer<byte[], byte[]> loneConsumer(Map<String, String> own) {
    return loneConsumer(own, new ByteArrayDeserializer());
  }

  <V> KafkaConsumer<byte[], V> loneConsumer(Map<String, String> own, Deserializer<V> values) {
    return opening(
        () -> new KafkaConsumer<>(loneSettings(own), new ByteArrayDeserializer(), values));
  }

  private BrokerLine lineTo(Node broker) {
    String bytes = ByteArrayDeserializer.class.getName();
    return opening(() ->
        new BrokerLine(
            broker,
            new ConsumerConfig(
                loneSettings(Map.of("key.deserializer", bytes, "value.deserializer", bytes)))));
  }

  private Map<String, Object> loneSettings(Map<String, String> own) {
    Map<String, Object> all = settings(USUAL_FOR_CONSUMERS, FIXED_FOR_CONSUMERS);
    all.keySet().removeIf(it -> it.startsWith("group."));
    all.putAll(own);
    return all;
  }

  /** A producer with some settings that the user may change, and some that are fixed. */
  public KafkaProducer<byte[], byte[]> producer(
      Map<String, String> usual, Map<String, String> fixed) {
    Map<String, Object> all = settings(usual, FIXED_FOR_PRODUCERS);
    USUAL_FOR_PRODUCERS.forEach(all::putIfAbsent);
    all.putAll(fixed);
    return opening(
        () -> new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer()));
  }

  /**
   * Kafka takes names that do not resolve for a mistake. Once they have worked, it is an outage.
   */
  private <T> T opening(Supplier<T> client) {
    try {
      return client.get();
    } catch (KafkaException e) {
      if (!heardOf.isEmpty()
          && causes(e)
              .anyMatch(it ->
                  it instanceof ConfigException
                      && String.valueOf(it.getMessage()).contains(SERVERS))) {
        throw new NetworkException("no broker's name resolves");
      }
      throw e;
    }
  }

  private BrokerLine lineToListed(Node broker) {
    heardOf.put(broker.id(), Utils.formatAddress(broker.host(), broker.port()));
    return lineTo(broker);
  }

  private Map<String, Object> settings(Map<String, String> usual, Map<String, String> fixed) {
    Map<String, Object> all = new HashMap<>(usual);
    all.putAll(given);
    all.put(
        SERVERS,
        Stream.concat(
                Stream.of(String.valueOf(given.get(SERVERS)).split(",", -1)).map(String::strip),
                heardOf.values().stream())
            .distinct()
            .collect(Collectors.joining(",")));
    all.putAll(fixed);
    return all;
  }

  private synchronized Admin admin() {
    if (admin == null) admin = Admin.create(settings(Map.of(), Map.of()));
    return admin;
  }

  private TopicDescription description(String topic) {
    return descriptions
        .computeIfAbsent(
            topic, _ -> new SharedCall<>(() -> description(topic, new DescribeTopicsOptions())))
        .get();
  }

  private TopicDescription description(String topic, DescribeTopicsOptions options) {
    return Objects.requireNonNull(
        await(admin().describeTopics(List.of(topic), options).allTopicNames()).get(topic));
  }

  /**
   * Whether a topic is another than it was, or has grown. It asks all brokers only if the first
   * says so.
   */
  public boolean hasChanged(String topic, Shape was) {
    return !find(topic).equals(Optional.of(was)) && !leaders.requireShapeOf(topic).equals(was);
  }

  /** Throws if the brokers list this user's rights to a topic, and writing is not among them. */
  public void requireWritable(String topic) {
    var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    Set<AclOperation> rights = description(topic, options).authorizedOperations();
    if (rights != null && !rights.isEmpty() && !rights.contains(AclOperation.WRITE)) {
      throw new TopicAuthorizationException(Set.of(topic));
    }
  }

  /** A topic's count of replicas, if it exists and has several. */
  Optional<Short> replicas(String topic) {
    try {
      int count = description(topic).partitions().getFirst().replicas().size();
      return Optional.of((short) count).filter(it -> it > 1);
    } catch (UnknownTopicOrPartitionException _) {
      return Optional.empty();
    }
  }

  /** Empty if the broker that was asked knows no such topic. */
  Optional<Shape> find(String topic) {
    try {
      TopicDescription found = description(topic);
      return Optional.of(new Shape(found.topicId(), found.partitions().size()));
    } catch (UnknownTopicOrPartitionException _) {
      return Optional.empty();
    }
  }

  Map<TopicPartition, OffsetAndMetadata> committed(String group) {
    return commits.computeIfAbsent(group, _ -> new SharedCall<>(() -> listCommitted(group))).get();
  }

  private Map<TopicPartition, OffsetAndMetadata> listCommitted(String group) {
    return await(admin().listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
  }

  Optional<Boolean> isCompacted(String topic) {
    return setting(topic, "cleanup.policy").map(it -> it.contains("compact"));
  }

  /** Empty if this user may not know, or the topic is too new for the broker that was asked. */
  Optional<String> setting(String topic, String name) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      return Optional.ofNullable(
              await(admin().describeConfigs(List.of(resource)).all()).get(resource))
          .map(it -> it.get(name))
          .map(it -> it.value());
    } catch (AuthorizationException | UnknownTopicOrPartitionException _) {
      return Optional.empty();
    }
  }

  /** It asks first, so that a user who has made the topic needs no right to create one. */
  Shape createIfMissing(NewTopic topic) {
    while (true) {
      try {
        Optional<Shape> found = find(topic.name()).flatMap(_ -> leaders.shapeOf(topic.name()));
        if (found.isPresent()) return found.get();
        // The reply gives the id only to a user who may read the settings too.
        await(admin().createTopics(List.of(topic)).all());
      } catch (AuthorizationException e) {
        throw new KafkaException(
            "this needs the topic %s; docs/kafka.md lists the rights".formatted(topic.name()), e);
      } catch (InvalidReplicationFactorException e) {
        if (topic.replicationFactor() < 0) throw e;
        // Under ZooKeeper a new topic needs as many brokers as it has replicas to be up.
        throw new NotEnoughReplicasException(
            "too few brokers are up to create the topic " + topic.name());
      } catch (TopicExistsException | UnknownTopicIdException _) {
        // Another thread or process was first, and the brokers will soon have heard.
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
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
    leaders.close();
    if (admin != null) admin.close(Duration.ZERO);
  }
}
