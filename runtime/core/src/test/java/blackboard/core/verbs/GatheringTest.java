package blackboard.core.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatheringTest {
  private static long rest(long runMillis, int calls, long nodeMillis) {
    var gathering = new Gathering();
    gathering.runAdmitted(0);
    gathering.runAdmitted(runMillis);
    gathering.served(calls, runMillis, nodeMillis);
    return Math.max(0, gathering.restEndMillis() - runMillis);
  }

  @Test
  void fewCallsAndShortRunsNeverWait() {
    assertThat(rest(1000, 2, 0)).isZero();
    assertThat(rest(30, 1000, 0)).isZero();
  }

  @Test
  void aRestIsBoundedByTheCallsAndByTheRunAndEndsWithTheNodesOthers() {
    assertThat(rest(1000, 3, 0)).isEqualTo(4);
    assertThat(rest(130, 1000, 0)).isEqualTo(8);
    assertThat(rest(60_000, 1000, 0)).isEqualTo(16);
    assertThat(rest(60_000, 1000, -5)).isEqualTo(5);
  }
}
