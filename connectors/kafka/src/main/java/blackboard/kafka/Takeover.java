package blackboard.kafka;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.streams.Appender;
import blackboard.client.streams.Drainer;
import blackboard.client.transport.Futures;
import blackboard.kafka.ProgressTopic.Sent;
import blackboard.topics.OwnedPartition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * How a restored space takes a lane over from the spaces that it descends from.
 *
 * <p>Its backup has the number of each batch that was open, and only the space that began that
 * batch can say whether it was sent. That need not be the one that was backed up, which may itself
 * have been restored, and have given the number to other tuples later. So each takeover has a
 * rising <i>generation</i>, which the space stores once it has settled those batches, and before it
 * begins any.
 */
record Takeover(Connection connection, OwnedPartition lane, Drainer drainer) {
  /** Returns the numbers after which to go on, which Kafka must have before any batch begins. */
  Sent from(Map<String, Sent> bySpace) {
    List<Sent> originals =
        bySpace.entrySet().stream()
            .filter(
                it -> connection.formerSpaceIn(it.getKey()).filter(this::isOriginal).isPresent())
            .map(Map.Entry::getValue)
            .toList();
    long atBackup = insist(this::generations).savedBelow();
    long author =
        originals.stream().mapToLong(Sent::generation).filter(it -> it <= atBackup).max().orElse(0);
    Map<Integer, Long> done =
        lastBatches(originals.stream().filter(it -> it.generation() == author).toList());
    for (int partition : ProgressTopic.partitionsOf(lane, connection)) {
      var _ =
          insist(() -> drainer.finish(partition, Math.max(0, done.getOrDefault(partition, 0L))));
    }

    long next =
        1 + bySpace.values().stream().mapToLong(Sent::generation).reduce(atBackup, Math::max);
    var _ = insist(() -> generations().thenCompose(it -> it.skipIn(generationsName(), next)));
    return new Sent(next, lastBatches(originals));
  }

  private static Map<Integer, Long> lastBatches(List<Sent> spaces) {
    Map<Integer, Long> last = new HashMap<>();
    spaces.forEach(
        it -> it.batches().forEach((partition, batch) -> last.merge(partition, batch, Math::max)));
    return last;
  }

  private boolean isOriginal(String space) {
    return insist(() -> Appender.descendsFrom(space, connection.space()));
  }

  /** A source without records, since a backup holds how far it has come. */
  private CompletableFuture<Appender> generations() {
    return Appender.open(connection.space(), generationsName());
  }

  private String generationsName() {
    return "kafka-generation %s %d %s %s"
        .formatted(connection.type(), lane.id.partition(), connection.topic(), connection.group());
  }

  private <T> T insist(Supplier<CompletableFuture<T>> call) {
    while (true) {
      try {
        return Futures.await(call.get());
      } catch (BlackboardException e) {
        if (e.reason() == Reason.NOT_FOUND || e.reason() == Reason.FORBIDDEN) throw e;
        lane.retryAfter(e.getMessage());
      }
    }
  }
}
