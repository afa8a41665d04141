package architecture;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.access.Needs;
import blackboard.wire.access.Need;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Request;
import org.junit.jupiter.api.Test;

/** The compiler cannot see that the table of needs has every request to a partition. */
class NeedsTest {
  @Test
  void everyRequestToAPartitionNamesWhatItNeeds() {
    assertThat(Codec.casesOf(Request.class))
        .filteredOn(request -> Needs.atPartition(request) == Need.NODE)
        .as("Give each new request a row in blackboard.core.access.Needs")
        .isEmpty();
  }

  @Test
  void aReaderChangesNothingButItsWatches() {
    assertThat(Codec.casesOf(Request.Change.class))
        .filteredOn(request -> Needs.atPartition(request).compareTo(Need.WRITE) < 0)
        .containsExactlyInAnyOrder(Request.StartWatch.class, Request.StopWatch.class);
  }
}
