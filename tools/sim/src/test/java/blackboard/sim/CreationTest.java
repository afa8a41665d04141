package blackboard.sim;

import static blackboard.sim.SimClients.PROGRESS_NANOS;
import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.core.agent.DirectCall;
import blackboard.core.health.Health;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Envelope;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.CreationRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes that all start with the same arguments, and an operator who runs {@code cluster create}.
 */
class CreationTest {
  private static final List<String> FOUNDERS =
      IntStream.rangeClosed(1, 3).mapToObj(SimNode::addressOf).toList();

  private static final class Pods {
    final World world;
    final SimCluster cluster;
    final SimClients clients;

    /** The cluster that each disk has served since it was last emptied. */
    final Map<SimNode, Long> served = new HashMap<>();

    private int spared = 1;

    Pods(long seed, int count) {
      world = World.of(seed, _ -> {});
      cluster = new SimCluster(world, Sizes.draw(world.dice()), count, machine -> machine);
      cluster.nodes().forEach(node -> node.founders = FOUNDERS);
      clients = new SimClients("operator", world, cluster);
      runFor(SECONDS);
    }

    CompletableFuture<Optional<NodeReply>> ask(String address, NodeRequest request) {
      var body = new CompletableFuture<Optional<byte[]>>();
      byte[] bytes = Codec.of(NodeRequest.class).encode(request);
      var call = new Envelope.ToNode(1, Envelope.ANY_CLUSTER, bytes);
      clients.process.execute(
          () -> DirectCall.make(clients.process, address, call, 15_000, body::complete));
      return body.thenApply(it -> it.map(Codec.of(NodeReply.class)::decode));
    }

    CompletableFuture<Optional<String>> request(int through) {
      return CreationRequest.send(SimNode.addressOf(through), this::ask);
    }

    String refusal() {
      return clients.await(request(1)).orElseThrow();
    }

    Pods created() {
      assertThat(clients.await(request(cluster.nodes().size()))).isEmpty();
      rest();
      return this;
    }

    void rest() {
      cluster.await("one whole cluster", PROGRESS_NANOS, this::flaw);
      runFor(SECONDS);
    }

    /** Why the nodes are not yet one healthy cluster with one map. */
    Optional<String> flaw() {
      var statuses = cluster.nodes().stream().flatMap(it -> it.status().stream()).toList();
      Optional<ClusterMap> map = cluster.liveMap();
      if (map.isEmpty()
          || !cluster.nodes().stream()
              .allMatch(it -> hasMap(it, map.get()) && map.get().isUp(it.id()))) {
        return Optional.of("the nodes do not share a map that has them all");
      }
      Health health = Health.of(map.get(), statuses);
      return health.healthy() && health.isAtRest() && map.get().control().replicas().size() == 3
          ? Optional.empty()
          : Optional.of("it is not at rest: " + health.problems());
    }

    private static boolean hasMap(SimNode node, ClusterMap map) {
      Codec<ClusterMap> maps = Codec.of(ClusterMap.class);
      return node.map().filter(it -> Arrays.equals(maps.encode(it), maps.encode(map))).isPresent();
    }

    void empty(int id) {
      SimNode node = cluster.node(id);
      node.kill();
      node.disk.restore(Map.of());
      node.disk.loseWitness();
      served.remove(node);
      node.start();
    }

    /** Each time that the cluster is whole, another disk may be the only one spared, or lost. */
    boolean mayEmpty(SimNode node, boolean losesMajorities) {
      if (flaw().isEmpty()) {
        spared = world.dice().nextInt(1, 4);
      }
      return losesMajorities ? node.id() != spared : node.id() == spared % 3 + 1;
    }

    Runnable cut(int from, int to) {
      return world.network().cut(List.of(SimNode.addressOf(from)), List.of(SimNode.addressOf(to)));
    }

    void runFor(long nanos) {
      for (long left = nanos; left > 0; left -= 10 * MILLIS) {
        world.timeline().runFor(Math.min(left, 10 * MILLIS));
        cluster.nodes().forEach(it -> it.map().ifPresent(map -> served.put(it, map.cluster())));
        assertThat(Set.copyOf(served.values())).as("clusters").hasSizeLessThan(2);
      }
    }
  }

  @Test
  void nodesWaitForTheOperatorAndRivalRequestsMakeOneCluster() {
    var pods = new Pods(1, 5);
    pods.runFor(30 * SECONDS);
    assertThat(pods.served).isEmpty();

    var requests = IntStream.rangeClosed(1, 5).mapToObj(pods::request).toList();

    assertThat(requests.stream().map(pods.clients::await).filter(Optional::isEmpty)).hasSize(1);
    pods.rest();
    assertThat(pods.served).hasSize(5);
    assertThat(pods.refusal()).contains("belongs to a cluster");
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false"})
  void emptiedFoundersWaitForTheRestEvenIfTheCommandIsRepeated(int emptied, boolean restIsDown) {
    var pods = new Pods(1, 3).created();
    var before = Map.copyOf(pods.served);
    pods.clients.await(pods.clients.create("test", new TreeSum(false), 2, false));
    AsyncSpace space = pods.clients.await(pods.clients.operator().space("test"));
    List<Long> keys = LongStream.range(0, 10).boxed().toList();
    pods.clients.await(space.write(keys.stream().map(it -> new Note(it, new long[1])).toList()));
    pods.rest();
    List<SimNode> rest = pods.cluster.nodes().subList(emptied, 3);
    Runnable heal =
        pods.world.network().cut(FOUNDERS.subList(emptied, 3), FOUNDERS.subList(0, emptied));
    if (restIsDown) rest.forEach(SimNode::cutPower);
    IntStream.rangeClosed(1, emptied).forEach(pods::empty);
    pods.runFor(SECONDS);

    assertThat(pods.refusal()).contains(FOUNDERS.get(emptied) + " does not answer");

    heal.run();
    rest.forEach(SimNode::start);
    if (emptied == 2) {
      pods.runFor(30 * SECONDS);
      assertThat(pods.cluster.health().groups()).allMatch(Health.GroupHealth::needsLossAccepted);
      assertThat(pods.refusal()).contains("belongs to a cluster");
      EmptiedDisksTest.acceptLoss(pods.cluster, pods.clients);
    }
    pods.rest();
    assertThat(pods.served).isEqualTo(before);
    assertThat(pods.clients.await(pods.clients.insist(() -> space.readAll(Match.of(Note.class)))))
        .map(Note::key)
        .containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void aLaterNodeThatCallsKeepsAllTheEmptiedFoundersFromStartingAgain() {
    var pods = new Pods(1, 5).created();
    IntStream.rangeClosed(1, 3).forEach(pods::empty);
    pods.runFor(100 * MILLIS);
    assertThat(pods.refusal()).contains("has heard from one");
    pods.runFor(30 * SECONDS);
    assertThat(pods.served).hasSize(2);
  }

  @Test
  void aFounderThatHearsOfAClusterAfterItsFirstAnswerStillObjects() {
    var pods = new Pods(1, 4).created();
    var _ = pods.cut(4, 1);
    pods.cluster.node(4).kill();
    IntStream.rangeClosed(1, 3).forEach(pods::empty);
    pods.runFor(SECONDS);
    pods.world.timeline().after(500 * MILLIS, pods.cluster.node(4)::start);
    assertThat(pods.refusal()).contains("has heard from one");
  }

  @Test
  void aRequestThatOutlivesItsDiskDoesNothing() {
    var pods = new Pods(1, 3);
    String first = FOUNDERS.getFirst();
    var reply = pods.clients.await(pods.ask(first, new NodeRequest.GetWaiting())).orElseThrow();
    pods.created();
    IntStream.rangeClosed(1, 3).forEach(pods::empty);
    pods.runFor(SECONDS);

    var late = new NodeRequest.Create(((NodeReply.Waiting) reply).bootId());

    assertThat(pods.clients.await(pods.ask(first, late)))
        .containsInstanceOf(NodeReply.Refused.class);
  }

  @Test
  void foundersMustAgreeOnWhoTheyAre() {
    var pods = new Pods(1, 3);
    pods.cluster.node(2).founders = FOUNDERS.subList(1, 3);
    pods.empty(2);
    pods.runFor(SECONDS);
    assertThat(pods.refusal()).contains("has other --join addresses");

    pods.cluster.node(2).founders = FOUNDERS.reversed();
    pods.empty(2);
    pods.runFor(SECONDS);
    pods.created();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStormThatEmptiesOneDiskAtATimeLeavesOneClusterWithOneHistory(long seed) {
    storm(new Pods(seed, 3), false);
  }

  /** Commits and votes go with a majority's disks, so the logs cannot be held to one history. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aStormThatEmptiesMajoritiesStillLeavesOneCluster(long seed) {
    var pods = new Pods(seed, 3);
    pods.cluster.nodes().forEach(node -> node.isAudited = false);
    storm(pods, true);
  }

  /** The operator never stops asking. */
  private static void storm(Pods pods, boolean losesMajorities) {
    Dice dice = pods.world.dice();
    Timeline timeline = pods.world.timeline();
    pods.world.weather().setStormy(true);
    for (int step = 0; step < 40; step++) {
      SimNode node = dice.pick(pods.cluster.nodes());
      long nanos = dice.spread(MILLIS, 4 * SECONDS);
      switch (dice.nextInt(9)) {
        case 0 -> timeline.after(nanos, pods.cut(node.id(), dice.nextInt(1, 4)));
        case 1 -> {
          node.cutPower();
          timeline.after(nanos, node::start);
        }
        case 2, 3 -> {
          if (pods.mayEmpty(node, losesMajorities)) pods.empty(node.id());
        }
        case 4 -> {
          for (int other = 1; other <= 3; other++) {
            timeline.after(4 * SECONDS, pods.cut(node.id(), other));
            timeline.after(4 * SECONDS, pods.cut(other, node.id()));
          }
          if (pods.mayEmpty(node, losesMajorities)) pods.empty(node.id());
        }
        default -> {
          var _ = pods.request(node.id());
          if (losesMajorities && pods.cluster.liveMap().isPresent()) {
            EmptiedDisksTest.acceptLoss(pods.cluster, pods.clients);
          }
        }
      }
      pods.runFor(dice.spread(10 * MILLIS, 3 * SECONDS));
    }
    pods.world.weather().setStormy(false);
    pods.runFor(5 * SECONDS);
    var _ = pods.clients.await(pods.request(1));
    for (int round = 0; losesMajorities && round < 10 && pods.flaw().isPresent(); round++) {
      pods.runFor(2 * SECONDS);
      EmptiedDisksTest.acceptLoss(pods.cluster, pods.clients);
    }
    pods.rest();
    assertThat(pods.served).hasSize(3);
  }
}
