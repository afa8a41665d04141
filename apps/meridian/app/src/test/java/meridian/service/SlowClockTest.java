package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.node.Embedded;
import java.time.Duration;
import java.util.List;
import meridian.index.Graphs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Asserts an open bug. Once it is fixed, the incident lasts for its ttl or is refused. */
@Timeout(120)
class SlowClockTest {
  @Test
  void aTtlStillEndsAtOnceIfTheServicesClockIsFarBehindTheNodes() throws Exception {
    try (var rig = new FeedRig(Embedded.start())) {
      rig.loader(1, _ -> {}).load(Graphs.grid(2), List.of(), false);
      rig.serve(_ -> {});
      rig.node.advance(Duration.ofSeconds(10_000));
      rig.ok("PUT /v1/incidents/crash", "{\"edges\":[[1,2]],\"ttl\":5000}");
      rig.node.advance(Duration.ofSeconds(1));
      assertThat(rig.incidents()).isEmpty();
    }
  }
}
