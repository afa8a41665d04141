package meridian.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatenciesTest {
  @Test
  void aRefusalCountsAsInfinitelySlow() {
    var latencies = new Latencies();
    latencies.add(0.001, 990);
    latencies.add(Double.POSITIVE_INFINITY, 10);
    assertThat(latencies.summary().p99Within(1.1)).isTrue();
    assertThat(latencies.summary().allWithin(1e9)).isFalse();
    latencies.add(Double.POSITIVE_INFINITY, 1);
    assertThat(latencies.summary().p99Within(1e9)).isFalse();
  }

  @Test
  void aRunIsShownByTheFirstAnswerOfItOrALaterOne() {
    var sightings = new Sightings();
    sightings.saw(3, 1.0);
    sightings.saw(7, 2.0);
    sightings.saw(5, 3.0);
    assertThat(sightings.firstShowing(3)).isEqualTo(1.0);
    assertThat(sightings.firstShowing(5)).isEqualTo(2.0);
    assertThat(sightings.firstShowing(8)).isInfinite();
  }
}
