package blackboard.topics;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.topics.Census.Lead;
import blackboard.topics.Census.View;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;

class CensusTest {
  private static final Uuid OLD = new Uuid(1, 1);
  private static final Uuid NEW = new Uuid(2, 2);
  private static final TopicIdPartition LOG = new TopicIdPartition(OLD, 0, "t");
  private static final List<Integer> ALL = List.of(1, 2, 3);
  private static final List<Integer> REST = List.of(1, 3);

  /** Broker 2 was cut off while it led, and broker 1 has followed it. */
  private static final View BEFORE = view(ALL, OLD, new Lead(2, 0, ALL));

  private static final View AFTER = view(REST, OLD, new Lead(1, 1, REST));

  private static View view(List<Integer> alive, Uuid topicId, Lead lead) {
    return new View(nodes(alive), Optional.of(topicId), Map.of(0, lead));
  }

  private static Map<Integer, Node> nodes(List<Integer> ids) {
    return ids.stream().collect(toMap(it -> it, it -> new Node(it, "localhost", it)));
  }

  private static int leader(Map<Integer, View> views) {
    return new Census("t", views).leaderOf(LOG).broker().id();
  }

  private static Optional<Uuid> topicId(Map<Integer, View> views) {
    return new Census("t", views).shape().map(Brokers.Shape::id);
  }

  @Test
  void aBrokerThatHasHeardNothingYetProvesNoDeletion() {
    var blank = new View(Map.of(), Optional.empty(), Map.of());
    assertThatThrownBy(() -> topicId(Map.of(1, blank))).isInstanceOf(RetriableException.class);
    assertThat(topicId(Map.of(1, AFTER, 2, blank, 3, AFTER))).contains(OLD);
  }

  @Test
  void oneBrokerThatKnowsOfASuccessorIsEnough() {
    assertThat(leader(Map.of(1, AFTER, 2, BEFORE, 3, BEFORE))).isEqualTo(1);
    assertThat(leader(Map.of(1, AFTER, 3, AFTER))).isEqualTo(1);
  }

  @Test
  void aLeaderCountsOnlyIfAllThatCouldFollowItHaveAnswered() {
    assertThat(leader(Map.of(1, BEFORE, 2, BEFORE, 3, BEFORE))).isEqualTo(2);
    assertThatThrownBy(() -> leader(Map.of(2, BEFORE, 3, BEFORE)))
        .isInstanceOf(RetriableException.class)
        .hasMessageContaining("broker 1 does not answer");
  }

  @Test
  void theLeaderItselfSaysWhoIsInSync() {
    View shrunk = view(ALL, OLD, new Lead(2, 0, List.of(2, 3)));
    assertThat(leader(Map.of(2, shrunk, 3, BEFORE))).isEqualTo(2);
    assertThatThrownBy(() -> leader(Map.of(2, BEFORE, 3, shrunk)))
        .isInstanceOf(RetriableException.class);
  }

  @Test
  void aLaggingBrokerLeavesATopicInDoubtUntilTheOthersTakeItForDead() {
    var lead = new Lead(1, 0, List.of(1));
    View remade = view(ALL, NEW, lead);
    assertThatThrownBy(() -> topicId(Map.of(1, remade, 2, BEFORE, 3, remade)))
        .isInstanceOf(RetriableException.class);

    View without = view(REST, NEW, lead);
    var views = Map.of(1, without, 2, BEFORE, 3, without);
    assertThat(topicId(views)).contains(NEW);
    assertThatThrownBy(() -> leader(views)).hasMessageContaining("was deleted");
  }

  @Test
  void aTopicIsNotGoneBecauseACutOffBrokerHasNeverHeardOfIt() {
    var ignorant = new View(nodes(ALL), Optional.empty(), Map.of());
    assertThat(topicId(Map.of(1, AFTER, 2, ignorant, 3, AFTER))).contains(OLD);
    assertThat(topicId(Map.of(1, ignorant, 2, ignorant))).isEmpty();
  }
}
