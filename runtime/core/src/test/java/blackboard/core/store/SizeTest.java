package blackboard.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SizeTest {
  private static final int REGION_BYTES = 1 << 20;

  @Test
  void aRowOfOverHalfARegionCountsAsAWholeOneUntilItIsGone() {
    var store = new Store();
    store.put(0, 1, 0, 0, new byte[530_000]);
    Store frozen = store.fork();
    store.put(0, 1, 0, 0, new byte[1000]);
    assertThat(store.heapBytes(REGION_BYTES)).isEqualTo(1000 + Store.ROW_OVERHEAD_BYTES);
    store.put(0, 1, 0, 0, new byte[300_000]);
    store.remove(0, 1, 0, 0);
    store.put(3, 1, 0, 0, new byte[3_000_000]);
    store.clear(3);
    assertThat(store.heapBytes(REGION_BYTES)).isZero();

    assertThat(frozen.heapBytes(REGION_BYTES)).isEqualTo(REGION_BYTES + Store.ROW_OVERHEAD_BYTES);
    assertThat(frozen.heapBytes(16 * REGION_BYTES)).isEqualTo(frozen.sizeBytes());
  }
}
