package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.health.Health;
import blackboard.core.machine.Machine;
import blackboard.wire.Group;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What status says of links and runs. */
class SymptomsTest {
  private boolean losesMail;
  private final Script script =
      new Script(5, 6, new TreeSum(true), 1L << 30, (_, it) -> losingMail(it));
  private final List<SimNode> nodes = script.cluster.nodes();
  private final SimNode sick = script.leader(script.partition(0));
  private final List<SimNode> others = nodes.stream().filter(node -> node != sick).toList();

  @Test
  void namesTheNodeWhoseLinksAreCut() {
    script.runFor(3 * SECONDS);
    Runnable heal = script.isolate(sick);
    script.runFor(2 * SECONDS);
    assertThat(linkLines())
        .singleElement()
        .asString()
        .startsWith("the links between node " + sick.id() + " and nodes ")
        .contains(" are cut; ");

    heal.run();
    script.runFor(5 * SECONDS);
    assertThat(linkLines()).isEmpty();
  }

  @Test
  void blamesNoLinkForANodeThatIsDownOrHasJustReturned() {
    sick.kill();
    for (int look = 0; look < 100; look++) {
      if (look == 50) {
        sick.start();
      }
      script.runFor(100 * MILLIS);
      assertThat(linkLines()).isEmpty();
    }
  }

  @Test
  void namesTheNodeThatCanSendNothingLarge() {
    others.forEach(other -> script.world.network().narrow(sick.address(), other.address()));
    script.await(script.space.write(TreeSum.leaves(10_000, 3000)));
    script.finish();
    for (int look = 0; look < 10; look++) {
      script.runFor(3 * SECONDS);
      assertThat(linkLines())
          .singleElement()
          .asString()
          .contains(" lossy; node " + sick.id() + " says", "does not arrive");
    }
  }

  @Test
  void namesALinkThatOftenPausesTooBrieflyToBeGivenUp() {
    for (int pause = 0; pause < 4; pause++) {
      Runnable mend = script.world.network().narrow(sick.address(), follower().address());
      var written = script.space.write(TreeSum.leaves(10_000, 3000));
      script.runFor(400 * MILLIS);
      mend.run();
      script.await(written);
      script.runFor(SECONDS);
      assertThat(linkLines()).hasSize(pause < 2 ? 0 : 1);
    }
    assertThat(linkLines().getFirst())
        .contains(
            " is lossy; node %d says of node %d".formatted(sick.id(), follower().id()), "4 times");

    script.runFor(10 * SECONDS);
    assertThat(linkLines()).isEmpty();
  }

  /** The coordinator either begins the run and hears no more, or never hears that one is wanted. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void saysHowLongARunHasWaitedThoughEveryGroupIsHealthy(int written) {
    script.finish();
    script.runFor(5 * SECONDS);
    assertThat(script.health().runWaits().millis("test")).isZero();

    losesMail = true;
    var _ = script.space.write(script.onePerPartition().get(written));
    script.runFor(SECONDS);
    assertThat(script.health().runWaits().anyStalled()).isFalse();
    script.runFor(6500 * MILLIS);
    Health health = script.health();
    assertThat(health.healthy()).isTrue();
    assertThat(health.runWaits().anyStalled()).isTrue();
    assertThat(health.problems())
        .singleElement()
        .asString()
        .startsWith("space test has waited 7 s for run ")
        .contains(written == 0 ? "has not answered" : "partition 3 has work for it");

    losesMail = false;
    script.finish();
    script.runFor(SECONDS);
    assertThat(script.health().runWaits().millis("test")).isZero();
  }

  @Test
  void aSteadyStreamOfRunsIsNoStall() {
    for (int look = 0; look < 600; look++) {
      var _ = script.space.write(script.onePerPartition());
      script.runFor(5 * MILLIS);
      assertThat(script.health().runWaits().millis("test")).isLessThan(1000);
    }
  }

  private SimNode follower() {
    List<Integer> replicas = script.placement(script.partition(0)).replicas();
    return others.stream().filter(node -> replicas.contains(node.id())).findFirst().orElseThrow();
  }

  private Machine losingMail(Machine machine) {
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "receive",
        call -> {
          if (!losesMail) {
            machine.receive((Group) call[0], (byte[]) call[1]);
          }
        });
  }

  private List<String> linkLines() {
    return script.health().problems().stream().filter(it -> it.startsWith("the link")).toList();
  }
}
