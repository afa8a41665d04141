package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.core.limits.Limits;
import blackboard.core.limits.Tuning;
import blackboard.sim.TreeSum.Note;
import blackboard.sim.TreeSum.Part;
import blackboard.sim.TreeSum.Subtotal;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Of five nodes, two cannot reach two others and the fifth reaches all. */
class PartialCutTest {
  private static final long HOUR = 3_600_000;

  @ParameterizedTest
  @CsvSource({"true,0", "true,1", "true,2", "true,3", "true,4", "false,0", "false,2", "false,4"})
  void workGoesOnWhileEveryPartitionHasAMajority(boolean inRuns, int first) {
    Script script = new Script(5, 20, new TreeSum(inRuns));
    List<String> all = script.cluster.nodes().stream().map(SimNode::address).toList();
    List<String> these = List.of(all.get(first), all.get((first + 1) % 5));
    List<String> those = List.of(all.get((first + 2) % 5), all.get((first + 3) % 5));
    script.world.network().cut(these, those);
    script.world.network().cut(those, these);
    script.runFor(3 * SECONDS);

    long sum = 0;
    for (int round = 0; round < 20; round++) {
      long startNanos = script.world.timeline().nanos();
      List<Part> leaves = TreeSum.leaves(1000, 100);
      sum += TreeSum.sum(leaves);
      script.await(script.space.write(leaves));
      script.finish();

      assertThat(script.readAll(Subtotal.class)).contains(new Subtotal(TreeSum.ROOT, sum));
      assertThat(script.world.timeline().nanos() - startNanos)
          .as("round " + round)
          .isLessThan((round == 0 ? 5 : 1) * SECONDS);
      script.runFor(3 * SECONDS);
    }
    assertThat(script.moves()).as("nobody is taken for dead").isEmpty();
  }

  @Test
  void fourVotersThatAreSplitInHalvesGoOnThroughANodeThatReachesBoth() {
    Script script = new Script(5, 1, new TreeSum(false));
    script.await(script.clients.change(new ControlRequest.Replicate(1, script.spec.id(), 5)));
    script.runFor(5 * SECONDS);
    SimNode bridge = script.cluster.node(5);
    script.operator.drain(bridge);
    script
        .world
        .timeline()
        .runUntil(
            () ->
                script.cluster.staying().stream()
                    .allMatch(
                        it -> it.status().orElseThrow().replicas().getLast().voters().size() == 4),
            10 * SECONDS);
    List<String> all = script.cluster.nodes().stream().map(SimNode::address).toList();
    Runnable out = script.world.network().cut(all.subList(0, 2), all.subList(2, 4));
    Runnable back = script.world.network().cut(all.subList(2, 4), all.subList(0, 2));
    // The drained node leaves once its moves have ended, and then another must reach both sides.
    script.cluster.add();
    script.runFor(SECONDS);

    script.await(script.space.within(Duration.ofSeconds(20)).write(script.onePerPartition()));

    out.run();
    back.run();
    addUp(script, 0, 5);
  }

  /** The client stands where a node's own HTTP API does: on one side of the cut. */
  @ParameterizedTest
  @CsvSource({"true,0", "true,1", "true,2", "true,3", "true,4", "false,0", "false,2", "false,4"})
  void aClientOnOneSideReachesTheOther(boolean inRuns, int first) {
    Script script = new Script(5, 20, new TreeSum(inRuns));
    List<String> all = script.cluster.nodes().stream().map(SimNode::address).toList();
    String clients = script.clients.process.address();
    List<String> these = List.of(all.get(first), all.get((first + 1) % 5), clients);
    List<String> those = List.of(all.get((first + 2) % 5), all.get((first + 3) % 5));
    long sum = addUp(script, 0, 1);
    Runnable out = script.world.network().cut(these, those);
    Runnable in = script.world.network().cut(those, these);

    sum = addUp(script, sum, 6);
    for (int round = 0; round < 5; round++) {
      script.runFor(3 * SECONDS);
      sum = addUp(script, sum, 1);
    }
    Client other = script.clients.any();
    script.await(other.map());
    for (String far : those) {
      assertThat(script.await(other.node(far, new NodeRequest.GetStatus())))
          .isInstanceOf(NodeReply.Status.class);
    }

    out.run();
    in.run();
    for (int round = 0; round < 10; round++) {
      script.runFor(SECONDS);
      sum = addUp(script, sum, 2);
    }
    // It has left its detours, or the loss of the node in between would cost it a search.
    script.world.network().cut(List.of(clients), List.of(all.get((first + 4) % 5)));
    long startNanos = script.world.timeline().nanos();
    script.await(script.clients.operator().node(those.getFirst(), new NodeRequest.GetStatus()));
    assertThat(script.world.timeline().nanos() - startNanos).isLessThan(SECONDS / 10);
  }

  /** The client stands in one half. Only that half's last node reaches the other's first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void workGoesOnBetweenHalvesThatOneLinkJoins(int first) {
    Script script = new Script(6, 12, new TreeSum(first % 3 != 0));
    long sum = addUp(script, 0, 1);
    List<String> all =
        IntStream.range(0, 6).mapToObj(i -> SimNode.addressOf(1 + (first + i) % 6)).toList();
    List<String> inner = List.of(all.get(0), all.get(1), script.clients.process.address());
    cutBothWays(script, inner, all.subList(3, 6));
    cutBothWays(script, all.subList(2, 3), all.subList(4, 6));

    sum = addUp(script, sum, 5);
    for (int round = 0; round < 15; round++) {
      script.runFor(3 * SECONDS);
      sum = addUp(script, sum, 1);
    }
    assertThat(script.moves()).as("nobody is taken for dead").isEmpty();
  }

  private static void cutBothWays(Script script, List<String> these, List<String> those) {
    script.world.network().cut(these, those);
    script.world.network().cut(those, these);
  }

  private static long addUp(Script script, long before, int withinSeconds) {
    long startNanos = script.world.timeline().nanos();
    List<Part> leaves = TreeSum.leaves(1000, 100);
    long sum = before + TreeSum.sum(leaves);
    script.await(script.space.write(leaves));
    script.finish();
    assertThat(script.await(script.space.readAll(Match.of(Subtotal.class))))
        .contains(new Subtotal(TreeSum.ROOT, sum));
    assertThat(script.world.timeline().nanos() - startNanos).isLessThan(withinSeconds * SECONDS);
    return sum;
  }

  /** Small heaps beat slowly there. Only the last node reaches both halves. */
  @ParameterizedTest
  @CsvSource({"100,false", "100,true", "1000,false", "1000,true"})
  void aLargeClusterFindsItsOneBridge(long heapMib, boolean interleaved) {
    var script = new Script(82, 64, new TreeSum(false), Limits.forHeap(heapMib << 20));
    script.await(script.space.write(script.onePerPartition()));
    script.runFor(5 * SECONDS);
    Map<Boolean, List<String>> halves =
        IntStream.range(1, 82)
            .boxed()
            .collect(
                partitioningBy(
                    id -> interleaved ? id % 2 == 0 : id <= 41,
                    mapping(SimNode::addressOf, toList())));
    script.world.network().cut(halves.get(true), halves.get(false));
    script.world.network().cut(halves.get(false), halves.get(true));

    // The long rest lets the ways lapse.
    for (int restSeconds : List.of(0, 2, 2, 30, 2)) {
      script.runFor(restSeconds * SECONDS);
      long startNanos = script.world.timeline().nanos();
      assertThat(
              script.await(script.clients.insist(() -> script.space.count(Match.of(Note.class)))))
          .isEqualTo(64);
      assertThat(script.world.timeline().nanos() - startNanos)
          .isLessThan((restSeconds == 2 ? 1 : 25) * SECONDS);
    }
  }

  /** Expected to fail: a large cluster is slow to notice a cut, and to dial round it. */
  @ParameterizedTest
  @CsvSource({"100, false", "1000, true"})
  void knownIssueAbove80NodesACutStallsARun(long heapMib, boolean leavesOneBridge) {
    assertThat(timeOfARunBesideACut(9, heapMib, leavesOneBridge)).isLessThan(5 * SECONDS);
    assertThat(timeOfARunBesideACut(82, heapMib, leavesOneBridge)).isGreaterThan(5 * SECONDS);
  }

  /** Cuts one link between two leaders, or else partition 0's nodes from all the others but one. */
  private static long timeOfARunBesideACut(int nodes, long heapMib, boolean leavesOneBridge) {
    var script = new Script(nodes, 4, new TreeSum(true), Limits.forHeap(heapMib << 20));
    script.await(script.space.write(TreeSum.leaves(10_000, 3000)));
    script.finish();
    List<String> near = List.of(script.leader(script.partition(0)).address());
    List<String> far = List.of(script.leader(script.partition(1)).address());
    if (leavesOneBridge) {
      near =
          script.placement(script.partition(0)).replicas().stream()
              .map(SimNode::addressOf)
              .toList();
      far = new ArrayList<>(script.cluster.nodes().stream().map(SimNode::address).toList());
      far.removeAll(near);
      far.removeLast();
    }
    script.world.network().cut(near, far);
    script.world.network().cut(far, near);

    long startNanos = script.world.timeline().nanos();
    script.await(script.space.write(TreeSum.leaves(10_000, 3000)));
    script.finish();
    return script.world.timeline().nanos() - startNanos;
  }

  /** The node that reaches both sides holds no replica, so it has few links. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aClusterWithoutAFullMeshOpensLinksForADetour(int spare) {
    var script = new Script(9, 2, new TreeSum(true), new Tuning(1000, HOUR, HOUR, 5000, 3, 2));
    script.runFor(120 * SECONDS);
    List<Integer> near = script.placement(script.partition(0)).replicas();
    List<Integer> far = script.placement(script.partition(1)).replicas();
    int bridge =
        IntStream.rangeClosed(1, 9)
            .filter(id -> !near.contains(id) && !far.contains(id))
            .toArray()[spare];
    List<String> these = near.stream().map(SimNode::addressOf).toList();
    List<String> those =
        IntStream.rangeClosed(1, 9)
            .filter(id -> id != bridge && !near.contains(id))
            .mapToObj(SimNode::addressOf)
            .toList();
    script.world.network().cut(these, those);
    script.world.network().cut(those, these);

    List<Part> leaves = TreeSum.leaves(1000, 100);
    script.await(script.space.write(leaves));
    script.finish();
    assertThat(script.readAll(Subtotal.class))
        .contains(new Subtotal(TreeSum.ROOT, TreeSum.sum(leaves)));
  }
}
