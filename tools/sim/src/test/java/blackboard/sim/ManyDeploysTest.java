package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.sim.RepeatsAcrossUpgradesTest.Bank;
import blackboard.sim.RepeatsAcrossUpgradesTest.Limit;
import blackboard.wire.control.ControlRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deploys that follow each other closely. */
class ManyDeploysTest {
  record Edition(int number) implements Program {
    @Override
    public void define(Rules rules) {
      new Bank(true).define(rules);
    }
  }

  private final Script script = new Script(3, 1, new Bank(false));

  /** Expected to fail: only 256 programs linger beside the last ten. */
  @Test
  void knownIssueARepeatThatNeedsItsFirstProgramEndsAsUnknown() {
    Match<Limit> limit = Match.of(Limit.class).where(Limit::account, 4711L);
    script.await(script.space.write(new Limit(1, 4711)));
    script.await(script.space.once("k").remove(limit, 0));
    for (int edition = 0; edition < 270; edition++) {
      script.await(script.clients.upgradeJudged(script.spec.id(), new Edition(edition)));
      script.runFor(600 * MILLIS);
    }
    AsyncSpace space = script.deploy(new Bank(true));
    assertThat(script.world.timeline().nanos()).isLessThan(600 * SECONDS);

    assertThat(Depot.failureOf(script, space.once("k").remove(limit, 0)))
        .isInstanceOf(BlackboardException.Unknown.class)
        .hasMessageContaining("too many deploys ago");
  }

  /** Expected to fail: holds with no beat between them share the 10 s that each should have. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void knownIssueAHoldIsEndedForTheSilenceOfTheLast(int secondsBetween) {
    boolean anyEnded = false;
    for (int i = 0; i < 6; i++) {
      hold(true);
      script.runFor(7 * SECONDS);
      anyEnded |= !script.cluster.map().orElseThrow().spaces().getFirst().spec().isHeld();
      hold(false);
      script.runFor(secondsBetween * SECONDS);
    }
    assertThat(anyEnded).isEqualTo(secondsBetween == 0);
  }

  private void hold(boolean held) {
    long token = script.world.dice().nextLong();
    script.await(
        script.clients.change(ControlRequest.PauseRule.hold(token, script.spec.id(), held)));
  }
}
