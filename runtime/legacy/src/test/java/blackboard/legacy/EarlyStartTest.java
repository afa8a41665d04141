package blackboard.legacy;

import static blackboard.wire.FormatLevel.FLOOR;
import static blackboard.wire.FormatLevel.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.FormatLevel;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeReply.Levels;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code tools/rolling/with_a_stop.py} does the same beside real nodes of earlier releases. */
class EarlyStartTest {
  private static final FormatLevel BELOW = new FormatLevel(5);
  private static final Levels OLD = new Levels(BELOW, BELOW, List.of());
  private static final Levels UNFINALIZED = new Levels(FLOOR, BELOW, List.of());
  private static final Levels FINALIZED = new Levels(FLOOR, FLOOR, List.of());
  private static final Levels UPGRADED = new Levels(NEWEST, BELOW, List.of());

  @Test
  void anEarlierReleaseBelowTheFloorStopsIt() {
    for (Levels peer : List.of(OLD, UNFINALIZED, Levels.in(new NodeReply.Refused("what?")))) {
      assertThat(EarlyStart.objection(Map.of("a:1", UPGRADED, "b:1", peer)).orElseThrow())
          .contains("b:1", "stop every node");
    }
  }

  @Test
  void itGoesOnAfterAStop() {
    assertThat(EarlyStart.objection(Map.of())).isEmpty();
    assertThat(EarlyStart.objection(Map.of("a:1", UPGRADED))).isEmpty();
  }

  @Test
  void itGoesOnIfAnyNodeHasSeenTheLevelRise() {
    assertThat(EarlyStart.objection(Map.of("a:1", OLD, "b:1", FINALIZED))).isEmpty();
  }
}
