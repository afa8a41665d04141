package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeArraysTest {
  @Test
  void anArrayIsLentOnceAndTheOldestGoesPastTheLimit() {
    var arrays = new LargeArrays(25);
    int[] oldest = arrays.take(10);
    int[] other = arrays.take(12);
    int[] newest = arrays.take(10);
    arrays.give(oldest);
    arrays.give(other);
    arrays.give(newest);

    assertThat(arrays.take(10)).isSameAs(newest);
    assertThat(arrays.take(10)).isNotSameAs(oldest).isNotSameAs(newest);
    assertThat(arrays.take(11)).hasSize(11);
    assertThat(arrays.take(12)).isSameAs(other);
  }
}
