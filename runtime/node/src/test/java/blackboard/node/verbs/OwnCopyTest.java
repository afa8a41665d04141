package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A client whose own copy of the program is older than the deployed one. */
class OwnCopyTest {
  record Order(long id) {}

  record Refund(long id) {}

  public static class Older implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Order.class, rules.hashed(Long.class), Order::id);
    }
  }

  public static class Newer extends Older {
    @Override
    public void define(Rules rules) {
      super.define(rules);
      rules
          .rule("refund", rules.bag(Refund.class, rules.hashed(Long.class), Refund::id))
          .fire((_, _) -> {
            throw new IllegalStateException("no money");
          });
    }
  }

  @Test
  void itRetriesTheTasksOfTypesThatItLacks() {
    try (Embedded node = Embedded.start()) {
      Space older = node.deploy("shop", new Older(), Deployment.withPartitions(2));
      Space newer = node.deploy("shop", new Newer(), Deployment.withPartitions(2));
      newer.write(new Refund(1), new Refund(2));
      assertThat(newer.await(Duration.ofSeconds(60)).finished()).isTrue();
      assertThat(older.retryAll()).isEqualTo(2);
    }
  }
}
