package blackboard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.node.command.CommandException;
import blackboard.topics.Brokers;
import blackboard.topics.OwnedPartition;
import blackboard.topics.StateTopic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * The topic with the number of the last batch that each partition of the space has sent.
 *
 * <p>Each of its own partitions is a lane, which one process and one transactional id serve.
 */
final class ProgressTopic {
  /** A space's partition must always have the same lane, or its old sender would not be fenced. */
  static final int LANES = 4;

  private static final String FOR = " for ";
  private static final String GENERATION = "generation";
  private static final Pattern KEY =
      Pattern.compile("^(\\d{1,9}|" + GENERATION + ")" + FOR + "(.*)", Pattern.DOTALL);

  /**
   * What a lane has sent for one space.
   *
   * @param batches the last one of each partition
   */
  record Sent(long generation, Map<Integer, Long> batches) {}

  final String name;
  private final Connection connection;
  private final StateTopic topic;
  private final Brokers.Shape shape;
  private final String keyEnd;

  /** Creates the topic if it is missing. */
  ProgressTopic(Connection connection, Brokers brokers) {
    this.connection = connection;
    name = connection.group() + ".progress";
    topic = new StateTopic(brokers, name, LANES, connection.topic());
    keyEnd = FOR + connection.identity();
    shape = topic.createIfMissing();
    if (shape.partitions() != LANES) {
      throw new CommandException(
          "the topic %s must have %d partitions, not %d. Delete it while no connector runs"
              .formatted(name, LANES, shape.partitions()));
    }
  }

  /** The space's partitions that a lane serves. */
  static List<Integer> partitionsOf(OwnedPartition lane, Connection connection) {
    return IntStream.range(0, connection.space().spec().partitions())
        .filter(it -> it % LANES == lane.id.partition())
        .boxed()
        .toList();
  }

  /** A broker may make a deleted topic again by itself, with other lanes and no progress. */
  void requireUnchanged() {
    if (topic.brokers().hasChanged(name, shape)) {
      throw new CommandException(
          "the topic %s was deleted, or was given more partitions, while this ran".formatted(name));
    }
  }

  /** The group's own note of its purpose goes when Kafka forgets the group. */
  void requireOwn(OwnedPartition lane) {
    Set<String> served = new HashSet<>();
    topic.read(0, (key, _) -> KEY.matcher(key).results().forEach(it -> served.add(it.group(2))));
    if (served.isEmpty()) lane.requireHistoryIfRestored();
    if (served.contains(connection.identity())) return;
    served.forEach(it -> lane.requireSame(it, connection.identity()));
  }

  ProducerRecord<byte[], byte[]> record(int partition, long batch) {
    return record(partition % LANES, partition + keyEnd, batch);
  }

  /** Notes this space's {@linkplain Takeover generation}. */
  ProducerRecord<byte[], byte[]> generation(int lane, long generation) {
    return record(lane, GENERATION + keyEnd, generation);
  }

  /** A record that says nothing. A sender that has been fenced cannot commit even that. */
  ProducerRecord<byte[], byte[]> blank(int lane) {
    return record(lane, "blank", 0);
  }

  private ProducerRecord<byte[], byte[]> record(int lane, String key, long number) {
    return new ProducerRecord<>(
        name, lane, key.getBytes(UTF_8), Long.toString(number).getBytes(UTF_8));
  }

  /** By the identity of each space that it has served. Its earlier transactions must have ended. */
  Map<String, Sent> read(OwnedPartition lane) {
    Map<String, Map<Integer, Long>> batches = new HashMap<>();
    Map<String, Long> generations = new HashMap<>();
    topic.read(
        lane.id.partition(),
        (key, value) -> {
          var parts = KEY.matcher(key);
          if (!parts.matches()) return;
          var ofSpace = batches.computeIfAbsent(parts.group(2), _ -> new HashMap<>());
          if (parts.group(1).equals(GENERATION))
            generations.put(parts.group(2), Long.parseLong(value));
          else ofSpace.put(Integer.parseInt(parts.group(1)), Long.parseLong(value));
        });
    lane.requireOwned();
    Map<String, Sent> all = new HashMap<>();
    batches.forEach((identity, sent) ->
        all.put(identity, new Sent(generations.getOrDefault(identity, 0L), sent)));
    return all;
  }
}
