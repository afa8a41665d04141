package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.transport.ReplyRoom;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server's takes in a space that is always busy, with runs that outlast a call's timeout. */
class TakesInLongRunsTest {
  record Doc(long id, String text) {}

  record Step(long left) {}

  record Again(long steps) {}

  /** A run lasts while a step counts down, and an {@code Again} begins the next. */
  record Treadmill() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var keys = rules.hashed(Long.class);
      rules.table(Doc.class, keys, Doc::id);
      var steps = rules.bag(Step.class, keys, Step::left);
      var agains = rules.bag(Again.class, keys, Again::steps);
      rules
          .rule("again", agains)
          .after(Duration.ofMillis(1))
          .fire((again, out) -> {
            out.emit(steps, new Step(again.steps()));
            out.emit(agains, again);
          });
      rules
          .rule("step", steps)
          .fire((step, out) -> {
            if (step.left() > 0) out.emit(steps, new Step(step.left() - 1));
          });
    }
  }

  private static final Duration WAIT = Duration.ofSeconds(50);
  private static final Doc DOC = new Doc(1, "x".repeat(100_000));
  private static final int TRIAL_STEPS = 500;

  private final Script script = new Script(3, 3, new Treadmill());
  private final AsyncSpace server = script.space.within(Duration.ofSeconds(8));

  @BeforeEach
  void beginRunsOfTwelveSeconds() {
    long began = script.world.timeline().nanos();
    script.await(script.space.write(DOC, new Step(TRIAL_STEPS)));
    script.finish();
    long steps = TRIAL_STEPS * 12 * SECONDS / (script.world.timeline().nanos() - began);
    script.await(script.space.write(new Again(steps)));
    script.runFor(SECONDS);
  }

  @Test
  void aTupleThatIsLargerThanTheFirstOfferOfRoomIsTaken() {
    var memory = new Account(4 << 20);
    try (Charge charge = memory.open(Use.REPLIES)) {
      var take = server.charging(new ReplyRoom(memory, charge)).take(Match.of(Doc.class), WAIT);

      assertThat(script.await(take)).contains(DOC);
    }
  }

  @Test
  void whatIsSetDownIsPickedUpWithThePatienceOfItsTake() {
    var held = script.await(server.takeFor(Match.of(Doc.class), 1, Optional.empty(), WAIT));
    assertThat(held.tuples()).hasSize(1);
    held.prolong();
    held.setDown();
    script.runFor(SECONDS);

    assertThat(script.await(held.pickUp())).isTrue();
  }
}
