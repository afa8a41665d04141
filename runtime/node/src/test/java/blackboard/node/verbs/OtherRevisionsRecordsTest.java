package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Parked;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Shows a known issue and the way around it. Whoever mends it should expect both calls to work. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class OtherRevisionsRecordsTest {
  record Ask(long id) {}

  record Old() implements Program {
    record Job(long id) {}

    @Override
    public void define(Rules rules) {
      rules.query(Ask.class, (ask, _) -> new Job(ask.id));
      rules
          .rule("work", rules.bag(Job.class, rules.hashed(Long.class), Job::id))
          .fire((_, _) -> {});
    }
  }

  record Grown() implements Program {
    record Job(long id, long tip) {}

    @Override
    public void define(Rules rules) {
      rules.query(Ask.class, (ask, _) -> new Job(ask.id, 0));
      rules
          .rule("work", rules.bag(Job.class, rules.hashed(Long.class), Job::id))
          .fire((_, _) -> {
            throw new IllegalStateException();
          });
    }
  }

  @Test
  void queriesAndReplaysNeedTheCallersOwnProgram() {
    try (Embedded node = Embedded.start()) {
      Space withOwn = node.deploy("jobs", new Old(), Deployment.DEFAULT);
      node.deploy("jobs", new Grown(), Deployment.DEFAULT).write(new Grown.Job(1, 0));
      Space plain = node.client().space("jobs");
      assertThat(plain.await(Duration.ofMinutes(1)).parked()).isOne();

      assertThatThrownBy(() -> plain.query(new Ask(1), Old.Job.class))
          .hasMessageContaining("your copy of that class differs");
      assertThatThrownBy(() -> node.replay(plain, parkedIn(plain), new Old()))
          .hasMessageContaining("your copy of that class differs");

      assertThat(withOwn.query(new Ask(1), Old.Job.class)).isEqualTo(new Old.Job(1));
      assertThat(node.replay(withOwn, parkedIn(withOwn), new Old()).parked(1).total()).isZero();
    }
  }

  private static Parked.Task parkedIn(Space space) {
    return space.parked(1).tasks().getFirst();
  }
}
