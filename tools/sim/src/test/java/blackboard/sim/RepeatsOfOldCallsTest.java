package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Match;
import blackboard.client.OldTakes;
import blackboard.client.OldWrites;
import blackboard.core.limits.Limits;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Just after an upgrade from 0.3.0, whose calls may be known by nothing but their traces. */
class RepeatsOfOldCallsTest {
  /** A deploy that moved common values would be refused. */
  private static final long RARE = 4711;

  record Job(long kind, long before, long after) {}

  record Jobs(boolean moved) implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(
          Job.class,
          rules.ranged(4),
          moved ? it -> it.kind() == RARE ? it.after() : it.before() : Job::before);
    }
  }

  private static final Match<Job> ALL = Match.of(Job.class);

  private static final Interception JUST_UPGRADED =
      new Interception(it ->
          it instanceof Request.GetOldCallsTime
              ? Optional.of(new Reply.Counted(60_000))
              : Optional.empty());

  private final Script script =
      new Script(3, 4, new Jobs(false), Limits.forHeap(1L << 30), JUST_UPGRADED);

  @Test
  void aTakeIsFoundByItsSteps() {
    Match<Job> match = ALL.where(Job::before, 1L);
    var first = new Job(RARE, 1, 2);
    script.await(script.space.write(first));
    script.await(OldTakes.take(script.space, "k", match));
    AsyncSpace space = deployMove();
    var second = new Job(RARE, 1, 3);
    script.await(space.write(second));

    assertThat(script.await(space.once("k").take(match))).contains(first);
    assertThat(script.await(space.once("new").take(match))).contains(second);
    assertThat(script.await(space.once("new").take(match))).contains(second);
  }

  /** Its one reply fits half of the write under one program, and all of it under the other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteWhoseRepliesFitTwoProgramsEndsAsUnknownAndChangesNothing(boolean homeKnows) {
    List<Job> jobs = List.of(new Job(RARE, 1, 1), new Job(RARE, 2, 1));
    var old = new OldWrites(script.space, "k", jobs);
    if (homeKnows) script.await(old.tellHome());
    script.await(old.write());
    AsyncSpace space = deployMove();

    assertThat(Depot.failureOf(script, space.once("k").write(jobs))).isInstanceOf(Unknown.class);
    assertThat(script.await(space.readAll(ALL))).containsExactly(jobs.getFirst());
  }

  @Test
  void aWriteOfThisReleaseIsRepeatedThoughItsRepliesFitTwoPrograms() {
    AsyncSpace space = deployMove();
    List<Job> jobs = List.of(new Job(RARE, 1, 1), new Job(RARE, 2, 1));
    script.await(space.once("k").write(jobs));
    script.await(space.once("k").write(jobs));

    assertThat(script.await(space.take(ALL, 9, Duration.ZERO)))
        .containsExactlyInAnyOrderElementsOf(jobs);
  }

  @Test
  void aWriteOfZerosKeepsTheCutThatItHadThen() {
    var zeros =
        new Script(1, 1, new ZeroRowsTest.Histograms(), Limits.forHeap(1L << 30), JUST_UPGRADED);
    zeros.await(new OldWrites(zeros.space, "k", ZeroRowsTest.EMPTY).write());
    zeros.await(zeros.space.once("k").write(ZeroRowsTest.EMPTY));

    assertThat(zeros.await(zeros.space.count(Match.of(ZeroRowsTest.Histogram.class))))
        .isEqualTo(ZeroRowsTest.EMPTY.size());
  }

  private AsyncSpace deployMove() {
    return script.deploy(new Jobs(true));
  }
}
