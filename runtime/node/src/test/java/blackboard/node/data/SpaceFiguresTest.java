package blackboard.node.data;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SpaceFiguresTest {
  public static class First implements Program {
    record Job(long id) {}

    String name() {
      return "work";
    }

    @Override
    public void define(Rules rules) {
      rules
          .rule(name(), rules.bag(Job.class, rules.hashed(Long.class), Job::id))
          .fire((_, _) -> {});
    }
  }

  public static class Renamed extends First {
    @Override
    String name() {
      return "toil";
    }
  }

  @Test
  void aKeyIsNoLongerHotAfterAMinuteWithoutTasks() {
    try (Embedded node = Embedded.start()) {
      Space space = node.deploy(new First());
      space.write(LongStream.range(2, 2000).mapToObj(First.Job::new).toList());
      assertThat(space.await(Duration.ofMinutes(1)).finished()).isTrue();
      assertThat(SpaceFigures.gather(space.async()).join().hotKeys()).isEmpty();
      space.write(Collections.nCopies(1000, new First.Job(1)));
      assertThat(space.await(Duration.ofMinutes(1)).finished()).isTrue();
      assertThat(SpaceFigures.gather(space.async()).join().hotKeys()).hasSize(1);
      node.advance(Duration.ofMinutes(1));
      assertThat(SpaceFigures.gather(space.async()).join().hotKeys()).isEmpty();
    }
  }

  @Test
  void aPartitionsCountOfTasksOutlivesItsRules() {
    try (Embedded node = Embedded.start()) {
      long fired = 0;
      for (Class<? extends Program> program : List.of(First.class, Renamed.class)) {
        node.client().deploy("jobs", program, Deployment.withPartitions(1));
        Space space = node.client().space("jobs");
        space.write(new First.Job(1));
        assertThat(space.await(Duration.ofMinutes(1)).finished()).isTrue();
        assertThat(SpaceFigures.gather(space.async()).join().partitions().getFirst().fired())
            .isEqualTo(++fired);
      }
    }
  }
}
