package blackboard.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SizeTest {
  private static final int REGION_BYTES = 1 << 20;

  @Test
  void aRowOfOverHalfARegionCountsAsAWholeOneUntilItIsGone() {
    var store = new Store(REGION_BYTES);
    store.put(0, 1, 0, 0, new byte[530_000]);
    Store frozen = store.fork();
    store.put(0, 1, 0, 0, new byte[1000]);
    assertThat(store.heapBytes()).isEqualTo(1000 + Store.ROW_OVERHEAD_BYTES);
    store.put(0, 1, 0, 0, new byte[300_000]);
    store.remove(0, 1, 0, 0);
    store.put(3, 1, 0, 0, new byte[3_000_000]);
    store.clear(3);
    assertThat(store.heapBytes()).isZero();

    assertThat(frozen.heapBytes()).isEqualTo(REGION_BYTES + Store.ROW_OVERHEAD_BYTES);
    var inLargeRegions = new Store(16 * REGION_BYTES);
    inLargeRegions.put(0, 1, 0, 0, new byte[530_000]);
    assertThat(inLargeRegions.heapBytes()).isEqualTo(frozen.sizeBytes());
  }
}
