package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage waits for the lower ones of its tier, whichever tier that is. */
class StagesInTiersTest {
  private static final int VOTES = 40;

  record Vote(long voter) {}

  record Ballot(long box) {}

  record Count(long box) {}

  record Result(long box, int ballots) {}

  record Election(int tier) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.inTiers(1, 1).in(tier, rules.hashed(Long.class));
      var ballots = rules.bag(Ballot.class, keys, Ballot::box);
      var results = rules.bag(Result.class, keys, Result::box);
      rules
          .rule("vote", rules.bag(Vote.class, keys, Vote::voter))
          .fire((_, out) -> out.emit(ballots, new Ballot(0)));
      rules
          .rule("count", rules.bag(Count.class, keys, Count::box))
          .stage(_ -> 1)
          .with(ballots.gather())
          .fire((count, found, out) -> out.emit(results, new Result(count.box, found.size())));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCountInStageOneSeesEveryBallotOfStageZero(int tier) {
    Script script = new Script(3, 6, new Election(tier));
    var tuples = new ArrayList<Record>();
    for (long voter = 0; voter < VOTES; voter++) {
      tuples.add(new Vote(voter));
    }
    tuples.add(new Count(0));
    script.await(script.space.write(tuples));
    script.finish();

    assertThat(script.readAll(Result.class)).containsExactly(new Result(0, VOTES));
  }
}
