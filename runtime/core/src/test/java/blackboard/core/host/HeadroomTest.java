package blackboard.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.raft.Message.Append;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A replica that is behind on a full disk hears one probe in each of many terms. */
class HeadroomTest {
  private final Headroom headroom = new Headroom();

  @Test
  void itHelpsLeadersThatDeposeEachOtherAndCommitNothing() {
    assertThat(LongStream.range(1, 100)).anyMatch(term -> admitsProbe(term, 50));
  }

  @Test
  void itGoesOnIgnoringLeadersThatCommitWithoutIt() {
    assertThat(LongStream.range(1, 100)).noneMatch(term -> admitsProbe(term, 50 + term));
  }

  private boolean admitsProbe(long term, long commitIndex) {
    var probe = new Append(term, commitIndex, 1, commitIndex, 1, 0, true, false, List.of());
    return headroom.admits(probe, 10, true, () -> true);
  }
}
