package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Client;
import blackboard.client.Dropping;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Group;
import blackboard.wire.control.ControlRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A space is dropped while two of five nodes, the majority of one partition, cannot hear of it. */
class DroppedSpaceTest {
  private static final int PARTITIONS = 12;

  private final Script script = new Script(5, PARTITIONS, new TreeSum(false));
  private final List<Integer> three = script.placement(Group.CONTROL).replicas();
  private final List<Integer> two =
      IntStream.rangeClosed(1, 5).boxed().filter(node -> !three.contains(node)).toList();
  private final Note note = noteHeldBy(two);
  private final Client operator = script.clients.operator();
  private final Client beside = new SimClients("beside", script.world, script.cluster).operator();

  private Note noteHeldBy(List<Integer> nodes) {
    return script
        .onePerPartition()
        .get(
            IntStream.range(0, PARTITIONS)
                .filter(p -> script.placement(script.partition(p)).replicas().containsAll(nodes))
                .findFirst()
                .orElseThrow());
  }

  private Runnable split() {
    List<String> side = new ArrayList<>(two.stream().map(SimNode::addressOf).toList());
    side.add("beside");
    List<String> rest = new ArrayList<>(three.stream().map(SimNode::addressOf).toList());
    rest.add("clients");
    Runnable out = script.world.network().cut(side, rest);
    Runnable in = script.world.network().cut(rest, side);
    script.runFor(10 * SECONDS);
    return () -> {
      out.run();
      in.run();
    };
  }

  private Throwable failureOf(CompletableFuture<?> call) {
    return script.await(call.handle((_, failure) -> failure == null ? null : rootOf(failure)));
  }

  private static Throwable rootOf(Throwable failure) {
    return failure.getCause() == null ? failure : failure.getCause();
  }

  @Test
  void theDropEndsAndFreesTheNameOnlyWhenNoPartitionCanAnswer() {
    AsyncSpace old = script.await(beside.space("test"));
    Runnable mend = split();

    assertThat(failureOf(Dropping.of(operator, "test", false)))
        .isInstanceOf(Unknown.class)
        .hasMessageContaining(SimNode.addressOf(two.getFirst()));
    script.await(old.write(note));
    var again =
        operator.change(token ->
            new ControlRequest.CreateSpace(
                token, "test", 1, false, 0, new byte[1], new byte[0], List.of()));
    assertThat(failureOf(again)).hasMessageContaining("unfinished");

    mend.run();
    script.await(script.clients.insist(() -> Dropping.of(operator, "test", false)));
    assertThat(failureOf(old.write(note))).hasMessageContaining("dropped");
    script.await(script.clients.create("test", new TreeSum(false), 1, false));
  }

  @Test
  void nodesThatAreDrainedWhileCutOffAreStillAwaitedUnlessTheyAreRemoved() {
    split();
    assertThat(failureOf(Dropping.of(operator, "test", false))).isInstanceOf(Unknown.class);
    script.await(script.clients.change(new ControlRequest.Drain(1, two, true)));
    script.runFor(10 * SECONDS);
    assertThat(failureOf(Dropping.of(operator, "test", false))).hasMessageContaining("may still");

    script.await(script.clients.change(new ControlRequest.Remove(2, two, false)));
    assertThat(script.await(Dropping.of(operator, "test", false)).roll().remains()).isEmpty();
  }

  @Test
  void aDropOfFiveReplicasDoesNotWaitForTwo() {
    script.await(script.clients.change(new ControlRequest.Replicate(1, script.spec.id(), 5)));
    script.runFor(30 * SECONDS);
    script.rest();
    two.forEach(node -> script.cluster.node(node).kill());
    script.runFor(10 * SECONDS);
    assertThat(script.await(Dropping.of(operator, "test", false)).roll().remains()).isEmpty();
  }

  @Test
  void aDropDoesNotWaitForANodeThatCannotServeAlone() {
    script.cluster.node(two.getFirst()).cutPower();
    assertThat(script.await(Dropping.of(operator, "test", false)).roll().remains()).isEmpty();
  }

  @Test
  void afterAForcedDropTheNameDoesNotLeadToTheOldSpace() {
    script.await(beside.space("test"));
    Runnable mend = split();
    script.await(script.clients.insist(() -> Dropping.of(operator, "test", true)));
    int renewed = script.await(script.clients.create("test", new TreeSum(false), 1, false)).id();

    AsyncSpace stale = script.await(beside.space("test")).within(Duration.ofSeconds(10));
    assertThat(failureOf(stale.write(note))).isInstanceOf(Refused.class);

    mend.run();
    script.runFor(5 * SECONDS);
    assertThat(script.await(beside.space("test")).spec().id()).isEqualTo(renewed);
  }

  @Test
  void aNameNeverHasTheSameVersionTwice() {
    long last = script.await(script.space.write(note)).versions()[0];
    assertThat(last).isLessThan(100);
    for (int life = 0; life < 2; life++) {
      script.await(Dropping.of(operator, "test", false));
      script.await(script.clients.create("test", new TreeSum(true), 1, false));
      AsyncSpace renewed = script.await(operator.space("test"));
      assertThat(renewed.spec().firstVersion()).isGreaterThan(last);
      last = script.await(renewed.write(note)).versions()[0];
      assertThat(last).isGreaterThanOrEqualTo(renewed.spec().firstVersion());
    }
    assertThat(
            script.await(script.clients.create("new", new TreeSum(true), 1, false)).firstVersion())
        .isZero();
  }

  @Test
  void aNameIsGoodWithoutTheControlGroupWhileMostNodesAnswer() {
    three.subList(0, 2).forEach(node -> script.cluster.node(node).kill());
    assertThat(script.await(script.await(beside.space("test")).write(note)).versions()).hasSize(1);
  }
}
