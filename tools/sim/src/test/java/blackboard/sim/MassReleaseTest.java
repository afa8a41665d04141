package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Leased;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MassReleaseTest {
  private static final int JOBS = 80_000;

  record Job(long id) {}

  record Go(long id) {}

  record Jobs() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var ids = rules.hashed(Long.class);
      var go = rules.table(Go.class, ids, Go::id);
      rules
          .rule("work", rules.bag(Job.class, ids, _ -> 0L))
          .with(go.existing(_ -> 0L))
          .fire((_, _, _) -> {});
    }
  }

  @Test
  void theNextRunSeesEveryLeaseThatWasReleased() {
    var script = new Script(1, 1, new Jobs());
    script.await(script.space.write(LongStream.range(0, JOBS).mapToObj(Job::new).toList()));
    List<String> leases = new ArrayList<>();
    while (leases.size() < JOBS) {
      var some = script.space.lease(Match.of(Job.class), 9000, Duration.ofHours(1), Duration.ZERO);
      leases.addAll(script.await(some).stream().map(Leased::lease).toList());
    }
    script.await(script.space.write(new Go(0)));
    script.finish();

    assertThat(script.await(script.space.renew(leases, Duration.ZERO))).isEmpty();

    assertThat(script.await(script.space.count(Match.of(Job.class)))).isZero();
  }
}
