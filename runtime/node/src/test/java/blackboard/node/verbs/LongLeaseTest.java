package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LongLeaseTest {
  record Job(long id) {}

  public static final class Jobs implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Job.class, rules.hashed(Long.class), Job::id);
    }
  }

  @Test
  void aLeaseOfManyYearsLastsThem() {
    try (Embedded node = Embedded.start()) {
      Space space = node.deploy(new Jobs());
      Match<Job> jobs = Match.of(Job.class);
      space.write(new Job(1), new Job(2));
      assertThat(space.lease(jobs, Duration.ofDays(5000), Duration.ZERO)).isPresent();
      String other = space.lease(jobs, Duration.ofHours(1), Duration.ZERO).orElseThrow().lease();
      space.renew(other, Duration.ofSeconds(Long.MAX_VALUE));
      node.advance(Duration.ofDays(2000));
      node.advance(Duration.ofDays(2000));

      assertThat(space.lease(jobs, Duration.ofHours(1), Duration.ZERO)).isEmpty();
    }
  }
}
