package blackboard.topics;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import tools.jackson.core.JacksonException;

/** Keeps one group's {@link Bookmark}s in the topic {@code TOPIC.readers}. */
final class BookmarkTopic implements AutoCloseable {
  private static final Pattern KEY = Pattern.compile("(\\d{1,9})( .*)", Pattern.DOTALL);

  private final StateTopic topic;
  private final String keyEnd;
  private final KafkaProducer<byte[], byte[]> producer;
  private final SharedCall<Map<Integer, Bookmark>> reading = new SharedCall<>(this::readAfresh);

  BookmarkTopic(Brokers brokers, String source, String group) {
    topic = new StateTopic(brokers, source + ".readers", 1, source);
    keyEnd = " for " + group;
    producer = brokers.producer(Map.of(), Map.of("linger.ms", "0"));
  }

  /** Gives each partition's bookmark. Workers that ask together share a reading. */
  Map<Integer, Bookmark> read() {
    return reading.get();
  }

  private Map<Integer, Bookmark> readAfresh() {
    var _ = topic.createIfMissing();
    Map<Integer, Bookmark> all = new HashMap<>();
    topic.read(
        0,
        (key, value) -> {
          var parts = KEY.matcher(key);
          if (!parts.matches() || !parts.group(2).equals(keyEnd)) return;
          all.merge(
              Integer.parseInt(parts.group(1)),
              parse(value),
              (a, b) -> Bookmark.BY_PROGRESS.compare(a, b) > 0 ? a : b);
        });
    return all;
  }

  private Bookmark parse(String value) {
    try {
      return Bookmark.JSON.readValue(value, Bookmark.class);
    } catch (JacksonException e) {
      throw new KafkaException("the topic %s has a damaged record".formatted(topic.name()), e);
    }
  }

  void write(int partition, Bookmark bookmark) {
    byte[] key = (partition + keyEnd).getBytes(UTF_8);
    byte[] value = Bookmark.JSON.writeValueAsBytes(bookmark);
    try {
      var _ = Brokers.await(producer.send(new ProducerRecord<>(topic.name(), 0, key, value)));
    } catch (RetriableException e) {
      var _ = topic.createIfMissing();
      throw e;
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
