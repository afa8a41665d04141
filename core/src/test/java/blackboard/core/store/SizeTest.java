package blackboard.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SizeTest {
  @Test
  void aRowOfOverHalfARegionCountsAsAWholeOneUntilItIsGone() {
    var store = new Store();
    store.put(0, 1, 0, 0, new byte[530_000]);
    assertThat(store.sizeBytes()).isEqualTo((1 << 20) + Store.ROW_OVERHEAD_BYTES);
    store.put(0, 1, 0, 0, new byte[1000]);
    assertThat(store.sizeBytes()).isEqualTo(1000 + Store.ROW_OVERHEAD_BYTES);
    store.put(0, 1, 0, 0, new byte[300_000]);
    store.remove(0, 1, 0, 0);
    assertThat(store.sizeBytes()).isZero();
  }
}
