package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A writer that does not know what a nested record has gained never erases it by accident. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class OlderWritersTest {
  enum Home {
    TABLE,
    TABLE_IN_RUNS,
    MERGED_BAG
  }

  record Old(Home home) implements Program {
    record Order(long id) {}

    record Van(long id, List<Old.Order> orders) {}

    @Override
    public void define(Rules rules) {
      if (home == Home.TABLE_IN_RUNS) rules.inRuns();
      if (home == Home.MERGED_BAG) {
        rules.bag(Old.Van.class, rules.hashed(Long.class), Old.Van::id).merge((_, last) -> last);
      } else {
        rules.table(Old.Van.class, rules.hashed(Long.class), Old.Van::id);
      }
    }
  }

  record Order(long id, long tip) {}

  record Van(long id, List<Order> orders) {}

  record Tipping(Home home) implements Program {
    @Override
    public void define(Rules rules) {
      if (home == Home.TABLE_IN_RUNS) rules.inRuns();
      if (home == Home.MERGED_BAG) {
        rules.bag(Van.class, rules.hashed(Long.class), Van::id).merge((_, last) -> last);
      } else {
        rules.table(Van.class, rules.hashed(Long.class), Van::id);
      }
    }
  }

  private static final Van TIPPED = new Van(1, List.of(new Order(10, 5)));
  private static final Old.Van WITH_ONE_MORE =
      new Old.Van(1, List.of(new Old.Order(10), new Old.Order(11)));

  private static Script withATip(Home home) {
    Script script = new Script(1, 1, new Old(home));
    script.await(script.deploy(new Tipping(home)).write(TIPPED));
    return script;
  }

  @ParameterizedTest
  @EnumSource(names = {"TABLE", "TABLE_IN_RUNS"})
  void aWriteMayRemoveTheRecordsButNotStripThem(Home home) {
    Script script = withATip(home);
    assertThat(Depot.failureOf(script, script.space.write(WITH_ONE_MORE)))
        .hasMessageContainingAll("Van", "orders", "would lose");
    assertThat(script.readAll(Van.class)).containsExactly(TIPPED);
    script.await(script.space.write(new Old.Van(1, List.of())));
    assertThat(script.readAll(Van.class)).containsExactly(new Van(1, List.of()));
  }

  @Test
  void anArrivalThatWouldReplaceThemIsParked() {
    Script script = withATip(Home.MERGED_BAG);
    script.await(script.space.write(WITH_ONE_MORE));
    script.runFor(SECONDS);
    assertThat(script.readAll(Van.class)).contains(TIPPED);
    assertThat(script.await(script.space.parked(9)).tasks()).hasSize(1);
  }
}
