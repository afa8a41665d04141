package blackboard.topics;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.UnknownTopicIdException;

/**
 * What all the brokers that answered know of a topic. A broker that is cut off from the others, or
 * lags, goes on answering from its past, so no single one is believed.
 * journal/a-census-of-brokers.md has the reasons. Where this cannot tell, it throws a failure that
 * may pass.
 *
 * @param views by the brokers' ids
 */
record Census(String topic, Map<Integer, View> views) {
  /**
   * One broker's word.
   *
   * @param alive the brokers that it takes for alive, by their ids
   * @param topicId none if it knows no such topic
   * @param leads by partition
   */
  record View(Map<Integer, Node> alive, Optional<Uuid> topicId, Map<Integer, Lead> leads) {}

  /**
   * Who leads a partition in one epoch.
   *
   * @param broker -1 for nobody
   */
  record Lead(int broker, int epoch, List<Integer> inSync) {}

  /** Whom to ask about a log. */
  record Leader(TopicIdPartition log, Node broker, int epoch) {}

  /**
   * Empty if there is no such topic. Nothing in two ids says which is newer, so a broker's word
   * counts only if none that it takes for alive says otherwise.
   */
  Optional<Brokers.Shape> shape() {
    List<Optional<Uuid>> backed =
        views.values().stream().filter(this::isBacked).map(View::topicId).distinct().toList();
    if (backed.size() != 1) {
      throw new UnknownTopicIdException("the brokers do not agree about the topic " + topic);
    }
    return backed
        .getFirst()
        .map(id ->
            new Brokers.Shape(
                id, viewsOf(id).stream().mapToInt(it -> it.leads.size()).max().orElseThrow()));
  }

  /** A broker under ZooKeeper answers before it has heard of any topic, or even of itself. */
  private boolean isBacked(View view) {
    return !view.alive.isEmpty()
        && view.alive.keySet().stream()
            .allMatch(it -> views.getOrDefault(it, view).topicId.equals(view.topicId));
  }

  private List<View> viewsOf(Uuid topicId) {
    return views.values().stream().filter(it -> it.topicId.equals(Optional.of(topicId))).toList();
  }

  /**
   * The leader of the highest epoch that anybody knows. Its successor would be one of its replicas
   * in sync, and would know of that, so each of those must have answered.
   */
  Leader leaderOf(TopicIdPartition log) {
    if (shape().filter(it -> it.id().equals(log.topicId())).isEmpty()) {
      throw new UnknownTopicIdException("the topic " + topic + " was deleted");
    }
    int partition = log.partition();
    // An epoch's replicas in sync change too, and the leader hears of that first.
    View newest =
        views.entrySet().stream()
            .filter(it -> it.getValue().topicId.equals(Optional.of(log.topicId())))
            .filter(it -> it.getValue().leads.containsKey(partition))
            .max(
                Comparator.<Map.Entry<Integer, View>>comparingInt(
                        it -> leadIn(it.getValue(), partition).epoch)
                    .thenComparing(it -> leadIn(it.getValue(), partition).broker == it.getKey()))
            .orElseThrow(() -> noLeader(log))
            .getValue();
    Lead lead = leadIn(newest, partition);
    Node broker = newest.alive.get(lead.broker);
    if (broker == null) throw noLeader(log);
    for (int replica : lead.inSync) {
      if (!views.containsKey(replica)) {
        throw new LeaderNotAvailableException(
            "broker %d does not answer, and may have become the leader of %s"
                .formatted(replica, log.topicPartition()));
      }
    }
    return new Leader(log, broker, lead.epoch);
  }

  private static Lead leadIn(View view, int partition) {
    return Objects.requireNonNull(view.leads.get(partition));
  }

  private static LeaderNotAvailableException noLeader(TopicIdPartition log) {
    return new LeaderNotAvailableException(log.topicPartition() + " has no leader");
  }
}
