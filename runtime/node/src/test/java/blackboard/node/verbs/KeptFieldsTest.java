package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.data.TupleJson;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The values that a write gives, and those that it leaves out, must pass the constructor. */
class KeptFieldsTest {
  @AutoClose private static final Embedded embedded = Embedded.start();

  public static class Old implements Program {
    record Limit(long id) {}

    record Latest(long id) {}

    record Tick(long id) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Old.Limit.class, ids, Old.Limit::id);
      rules.bag(Old.Latest.class, ids, Old.Latest::id).merge((_, next) -> next);
    }
  }

  public static class Grown implements Program {
    record Limit(long id, long low, long high, long used) {
      Limit {
        if (low > high || used > high) throw new IllegalArgumentException("high is too low");
      }
    }

    record Latest(long id, long low, long high) {
      Latest {
        if (low > high) throw new IllegalArgumentException("high is too low");
      }
    }

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Grown.Limit.class, ids, Grown.Limit::id);
      rules.bag(Grown.Latest.class, ids, Grown.Latest::id).merge((_, next) -> next);
      rules.rule("tick", rules.bag(Old.Tick.class, ids, Old.Tick::id)).fire((_, _) -> {});
    }
  }

  public static class OldInRuns extends Old {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  public static class GrownInRuns extends Grown {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatWouldMakeARowUnreadableIsRefused(boolean inRuns) {
    Space space = grown(inRuns);
    space.write(new Grown.Limit(1, 10, 20, 12));
    finish(space);
    for (String json :
        new String[] {
          "[{'id': 1, 'high': 5, 'used': 0}]",
          "[{'id': 1, 'low': 0, 'high': 11}]",
          "[{'id': 2, 'low': 3, 'high': 4, 'used': 0}, {'id': 2, 'high': 2}]"
        }) {
      assertThatThrownBy(() -> write(space, "Limit", json))
          .hasMessageContainingAll("give those fields too", "high is too low");
    }
    write(space, "Limit", "[{'id': 1, 'high': 15}]");
    finish(space);

    assertThat(space.readAll(Match.of(Grown.Limit.class)))
        .containsExactly(new Grown.Limit(1, 10, 15, 12));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000})
  void theWritesThatWaitForARunCount(int others) {
    Space space = grown(true);
    space.write(new Grown.Limit(1, 10, 20, 0), new Grown.Limit(2, 10, 20, 0));
    finish(space);
    String name = space.spec().name();
    embedded.client().pauseRule(name, "tick", true);
    space.write(new Old.Tick(1));
    assertThat(space.await(Duration.ofMillis(300)).finished()).isFalse();

    space.write(new Grown.Limit(3, 10, 20, 0));
    assertThatThrownBy(() -> write(space, "Limit", "[{'id': 3, 'high': 5}]"))
        .hasMessageContaining("high is too low");
    space.remove(Match.of(Grown.Limit.class).at(3L));
    space.write(Collections.nCopies(others, new Grown.Limit(1, 10, 20, 0)));
    space.write(new Grown.Limit(1, 1, 20, 0));
    space.remove(Match.of(Grown.Limit.class).at(2L));
    write(space, "Limit", "[{'id': 1, 'high': 5}, {'id': 2, 'high': 5}]");
    embedded.client().pauseRule(name, "tick", false);
    finish(space);

    assertThat(space.readAll(Match.of(Grown.Limit.class)))
        .containsExactlyInAnyOrder(new Grown.Limit(1, 1, 5, 0), new Grown.Limit(2, 0, 5, 0));
  }

  @Test
  void anArrivalThatWouldMakeAMergedTupleUnreadableIsParked() {
    Space space = grown(false);
    space.write(new Grown.Latest(1, 10, 20));
    write(space, "Latest", "[{'id': 1, 'high': 5}]");
    finish(space);

    assertThat(space.readAll(Match.of(Grown.Latest.class))).contains(new Grown.Latest(1, 10, 20));
    assertThat(space.parked(1).total()).isOne();
  }

  private static Space grown(boolean inRuns) {
    String name = embedded.deploy(inRuns ? new OldInRuns() : new Old()).spec().name();
    return embedded.deploy(name, inRuns ? new GrownInRuns() : new Grown(), Deployment.DEFAULT);
  }

  private static void write(Space space, String type, String json) {
    space.write(new TupleJson(space.async()).tuples(type, json.replace('\'', '"').getBytes(UTF_8)));
  }

  private static void finish(Space space) {
    assertThat(space.await(Duration.ofMinutes(1)).finished()).isTrue();
  }
}
