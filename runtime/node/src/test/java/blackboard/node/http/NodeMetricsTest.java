package blackboard.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.agent.Readings;
import blackboard.core.room.SpaceDelays;
import blackboard.wire.Timeline;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.control.Symptoms;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeMetricsTest {
  @Test
  void aBadLinkHasTheSeriesThatItsAlertUses() {
    var symptoms = new Symptoms(0, List.of(new Symptoms.BadLink(2, true, "")), List.of());
    var scrape = NodeMetrics.of(new Diagnosis(Monitoring.STARTING, symptoms), List.of());
    assertThat(new String(scrape.body(), UTF_8))
        .contains("blackboard_bad_link{peer=\"2\",state=\"cut\"} 1.0\n");
  }

  @Test
  void aBucketCountsEveryDelayUpToItsBound() {
    var delays = new SpaceDelays(Timeline.NONE);
    List.of(1_000_000L, 1_000_001L, 100_000_000_000L).forEach(delays.commits::note);
    delays.noteStage(2, 7, 1, 30_000_000);
    var readings =
        new Readings(1, 0, 0, 0, List.of(new Readings.Space("a", 0, 0, delays, List.of())));
    byte[] scrape = NodeMetrics.of(readings, Map.of()).response().body();
    assertThat(new String(scrape, UTF_8).replace('"', '\'').lines())
        .contains(
            "blackboard_commit_seconds_bucket{space='a',le='0.001'} 1",
            "blackboard_commit_seconds_bucket{space='a',le='60.0'} 2",
            "blackboard_commit_seconds_bucket{space='a',le='+Inf'} 3",
            "blackboard_stage_seconds_sum{space='a',stage='1',tier='2'} 0.03",
            "blackboard_commit_seconds_sum{space='a'} 100.002");
  }
}
