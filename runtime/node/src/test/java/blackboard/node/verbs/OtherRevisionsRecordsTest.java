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
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class OtherRevisionsRecordsTest {
  record Ask(long id) {}

  record Old() implements Program {
    record Job(long id) {}

    record Batch(Set<Job> jobs) {}

    @Override
    public void define(Rules rules) {
      rules.query(Ask.class, (ask, _) -> new Job(ask.id));
      rules.query(Batch.class, (batch, _) -> batch);
      rules
          .rule("work", rules.bag(Job.class, rules.hashed(Long.class), Job::id))
          .fire((_, _) -> {});
    }
  }

  record Grown() implements Program {
    record Job(long id, long tip) {}

    record Batch(Set<Job> jobs) {}

    @Override
    public void define(Rules rules) {
      rules.query(Ask.class, (ask, _) -> new Job(ask.id, 0));
      rules.query(Batch.class, (batch, _) -> batch);
      rules
          .rule("work", rules.bag(Job.class, rules.hashed(Long.class), Job::id))
          .fire((_, _) -> {
            throw new IllegalStateException();
          });
    }
  }

  @Test
  void queriesAndReplaysServeACallerWithOlderRecords() {
    try (Embedded node = Embedded.start()) {
      Space withOwn = node.deploy("jobs", new Old(), Deployment.DEFAULT);
      node.deploy("jobs", new Grown(), Deployment.DEFAULT).write(new Grown.Job(1, 0));
      Space plain = node.client().space("jobs");
      assertThat(plain.await(Duration.ofMinutes(1)).parked()).isOne();

      for (Space space : List.of(plain, withOwn)) {
        assertThat(space.query(new Ask(1), Old.Job.class)).isEqualTo(new Old.Job(1));
        assertThat(node.replay(space, parkedIn(space), new Old()).parked(1).total()).isZero();
      }
      var batch = new Old.Batch(Set.of(new Old.Job(1), new Old.Job(2)));
      assertThat(plain.query(batch, Old.Batch.class)).isEqualTo(batch);
      var twins = new Grown.Batch(Set.of(new Grown.Job(1, 0), new Grown.Job(1, 5)));
      assertThatThrownBy(() -> plain.query(twins, Old.Batch.class))
          .hasMessageContaining("differ only in");
    }
  }

  @Test
  void aNewerCallerMayAskWhatTheProgramCanUnderstand() {
    try (Embedded node = Embedded.start()) {
      var _ = node.deploy("jobs", new Old(), Deployment.DEFAULT);
      Space plain = node.client().space("jobs");

      var untipped = new Grown.Batch(Set.of(new Grown.Job(1, 0)));
      assertThat(plain.query(untipped, Grown.Batch.class)).isEqualTo(untipped);
      var tipped = new Grown.Batch(Set.of(new Grown.Job(1, 5)));
      assertThatThrownBy(() -> plain.query(tipped, Grown.Batch.class))
          .hasMessageContaining("Job.tip");
    }
  }

  private static Parked.Task parkedIn(Space space) {
    return space.parked(1).tasks().getFirst();
  }
}
