package blackboard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.streams.Appender;
import blackboard.client.transport.Futures;
import blackboard.node.command.CommandException;
import blackboard.topics.Brokers;
import blackboard.topics.OwnedPartition;
import blackboard.topics.StateTopic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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

  /** A broker may make a deleted topic again by itself, with other lanes and no progress. */
  void requireUnchanged() {
    if (!topic.brokers().describe(name).equals(shape)) {
      throw new CommandException(
          "the topic %s was deleted, or was given more partitions, while this ran".formatted(name));
    }
  }

  /** The group's own note of its purpose goes when Kafka forgets the group. */
  void requireOwn(OwnedPartition lane) {
    Set<String> served = new HashSet<>();
    topic.read(0, (_, rest, _) -> served.add(rest));
    if (served.isEmpty()) lane.requireHistoryIfRestored();
    if (served.contains(keyEnd)) return;
    served.forEach(it -> lane.requireSame(it.replaceFirst(FOR, ""), keyEnd.replaceFirst(FOR, "")));
  }

  ProducerRecord<byte[], byte[]> record(int partition, long batch) {
    return new ProducerRecord<>(
        name,
        partition % LANES,
        (partition + keyEnd).getBytes(UTF_8),
        Long.toString(batch).getBytes(UTF_8));
  }

  /**
   * Gives each partition's last batch. A restored space goes on from those of its originals. The
   * lane's earlier transactions must have ended.
   */
  Map<Integer, Long> read(OwnedPartition lane) {
    Map<Integer, Long> sent = new HashMap<>();
    Map<String, Map<Integer, Long>> byFormerSpace = new HashMap<>();
    topic.read(
        lane.id.partition(),
        (partition, rest, value) -> {
          if (rest.equals(keyEnd)) sent.put(partition, Long.parseLong(value));
          else
            connection
                .formerSpaceIn(rest.replaceFirst(FOR, ""))
                .ifPresent(it ->
                    byFormerSpace
                        .computeIfAbsent(it, _ -> new HashMap<>())
                        .put(partition, Long.parseLong(value)));
        });
    Map<Integer, Long> all = new HashMap<>();
    byFormerSpace.forEach((space, batches) -> {
      if (isOriginal(space, lane))
        batches.forEach((partition, batch) -> all.merge(partition, batch, Math::max));
    });
    all.putAll(sent);
    lane.requireOwned();
    return all;
  }

  private boolean isOriginal(String space, OwnedPartition lane) {
    while (true) {
      try {
        return Futures.await(Appender.descendsFrom(space, connection.space()));
      } catch (BlackboardException e) {
        if (e.reason() == Reason.NOT_FOUND || e.reason() == Reason.FORBIDDEN) throw e;
        lane.retryAfter(e.getMessage());
      }
    }
  }
}
