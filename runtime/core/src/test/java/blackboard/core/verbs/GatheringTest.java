package blackboard.core.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.space.PartitionTable;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatheringTest {
  private static final PartitionTable ONE_TIER = new PartitionTable(PartitionTable.ONE_TIER, 256);

  private static long rest(long runMillis, int calls, long nodeMillis) {
    var gathering = new Gathering(ONE_TIER, 0);
    gathering.runAdmitted(0);
    gathering.runAdmitted(runMillis);
    gathering.served(calls, runMillis, nodeMillis);
    return Math.max(0, gathering.restEndMillis() - runMillis);
  }

  @Test
  void loneCallsAndShortRunsNeverWait() {
    assertThat(rest(1000, 1, 0)).isZero();
    assertThat(rest(15, 1000, 0)).isZero();
  }

  @Test
  void aRestIsBoundedByTheRunAndEndsWithTheNodesOthers() {
    assertThat(rest(70, 2, 0)).isEqualTo(8);
    assertThat(rest(60_000, 1000, 0)).isEqualTo(16);
    assertThat(rest(60_000, 1000, -5)).isEqualTo(5);
  }

  @Test
  void aCallThatPrecedesAWriteWaitsForAQuarterOfARestAndTheNextRestEndsAsUsual() {
    var gathering = new Gathering(ONE_TIER, 0);
    gathering.runAdmitted(0);
    gathering.runAdmitted(1024);
    gathering.served(2, 1024, 1024);

    gathering.hurry(1025);
    assertThat(gathering.restEndMillis()).isEqualTo(1028);
    gathering.served(1, 1028, 1028);
    assertThat(gathering.restEndMillis()).isEqualTo(1040);
  }

  @Test
  void loneCallsRestOnlyForAWhileAfterSomeHaveSharedABatch() {
    var gathering = new Gathering(ONE_TIER, 0);
    gathering.runAdmitted(0);
    gathering.runAdmitted(1024);
    gathering.served(2, 1024, 1024);

    gathering.served(1, 1040, 1040);
    assertThat(gathering.restEndMillis()).isEqualTo(1056);
    gathering.served(1, 2048, 2048);
    assertThat(gathering.restEndMillis()).isEqualTo(1056);
  }

  @Test
  void aFewPartitionsThatTakeTheWritesOfManyRestOnlyBriefly() {
    var table = new PartitionTable(List.of(3, 509), 256);
    for (int tier = 0; tier < 2; tier++) {
      var gathering = new Gathering(table, tier);
      gathering.runAdmitted(0);
      gathering.runAdmitted(1024);
      gathering.served(2, 1024, 1024);
      assertThat(gathering.restEndMillis() - 1024).isEqualTo(tier == 0 ? 4 : 16);
    }
  }
}
