package blackboard.topics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/** The topic in which bad records are set aside. After a crash it may get one twice. */
public final class RejectedTopic implements AutoCloseable {
  private static final int LONGEST_CAUSE = 2000;

  private static final long HEADER_BYTES = 16 << 10;

  /** A record may have fitted into its own topic only because it was compressed. */
  private static final Map<String, String> FOR_ANY_RECORD =
      Map.of("max.request.size", String.valueOf(32 << 20), "compression.type", "gzip");

  /** A record, and what is wrong with it. */
  public record Rejection(ConsumerRecord<byte[], byte[]> record, String cause) {
    public Rejection {
      cause = cause.length() > LONGEST_CAUSE ? cause.substring(0, LONGEST_CAUSE) + "…" : cause;
    }
  }

  private final Brokers brokers;
  private final String source;
  private final String topic;
  private @Nullable KafkaProducer<byte[], byte[]> producer;

  public RejectedTopic(Brokers brokers, TopicOptions.Reading options) {
    this.brokers = brokers;
    source = options.topic;
    topic = options.rejectedTopic();
    if (topic.equals(options.topic)) {
      throw new IllegalArgumentException("--rejected must name another topic than --topic");
    }
  }

  /** Returns once Kafka has them all, however long that takes. */
  public void add(OwnedPartition from, List<Rejection> rejections) {
    if (rejections.isEmpty()) return;
    var _ = from.insist(() -> send(rejections));
    for (Rejection it : rejections) {
      from.say("offset %d is set aside in %s: %s".formatted(it.record.offset(), topic, it.cause));
    }
  }

  private boolean send(List<Rejection> rejections) {
    // An operator may clear the topic by deleting it.
    if (brokers.find(topic).isEmpty()) create();
    KafkaProducer<byte[], byte[]> out = producer();
    var sent = rejections.stream().map(it -> out.send(copyOf(it))).toList();
    out.flush();
    for (int i = 0; i < sent.size(); i++) {
      try {
        var _ = Brokers.await(sent.get(i));
      } catch (RecordTooLargeException e) {
        throw new KafkaException(
            "the bad record %s is too large to be set aside. Raise max.message.bytes of the topic %s, or max.request.size and buffer.memory in --kafka-config"
                .formatted(placeOf(rejections.get(i)), topic),
            e);
      }
    }
    return true;
  }

  private void create() {
    var wanted = new NewTopic(topic, Optional.of(1), brokers.replicas(source));
    brokers
        .setting(source, "max.message.bytes")
        .map(it -> Math.min(Integer.MAX_VALUE, Long.parseLong(it) + HEADER_BYTES))
        .ifPresent(it -> wanted.configs(Map.of("max.message.bytes", it.toString())));
    var _ = brokers.createIfMissing(wanted);
  }

  private synchronized KafkaProducer<byte[], byte[]> producer() {
    if (producer == null) producer = brokers.producer(FOR_ANY_RECORD, Map.of());
    return producer;
  }

  private ProducerRecord<byte[], byte[]> copyOf(Rejection it) {
    var copy = new ProducerRecord<>(topic, it.record.key(), it.record.value());
    it.record.headers().forEach(copy.headers()::add);
    copy.headers()
        .add("rejected.cause", it.cause.getBytes(UTF_8))
        .add("rejected.from", placeOf(it).getBytes(UTF_8));
    return copy;
  }

  private static String placeOf(Rejection it) {
    return "%s-%d@%d".formatted(it.record.topic(), it.record.partition(), it.record.offset());
  }

  @Override
  public synchronized void close() {
    if (producer != null) producer.close(Duration.ZERO);
  }
}
