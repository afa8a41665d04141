package blackboard.wire.space;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyRangesTest {
  private static KeyRanges of(SortedSet<Long> keys) {
    var ranges = new KeyRanges.Builder();
    keys.forEach(key -> ranges.add(key, key));
    return KeyRanges.decode(ranges.build().encode());
  }

  @Test
  void addsAndRemovesAsASetDoesAlsoAtTheEndsOfTheRange() {
    long[] universe =
        LongStream.range(0, 12)
            .flatMap(i -> LongStream.of(Long.MIN_VALUE + i, i - 6, Long.MAX_VALUE - i))
            .toArray();
    var random = new SplittableRandom(1);
    var model = new TreeSet<Long>();
    KeyRanges ranges = KeyRanges.NONE;
    for (int step = 0; step < 5000; step++) {
      var some = new TreeSet<Long>();
      random.ints(random.nextInt(40), 0, universe.length).forEach(i -> some.add(universe[i]));
      if (random.nextBoolean()) {
        model.addAll(some);
        ranges = ranges.with(of(some));
      } else {
        model.removeAll(some);
        ranges = ranges.without(of(some));
      }
      assertThat(LongStream.of(universe).filter(ranges::contains))
          .containsExactlyInAnyOrderElementsOf(model);
    }
  }

  @Test
  void tooManyRangesAreJoinedAndLoseNoKey() {
    var keys = new TreeSet<Long>();
    LongStream.rangeClosed(0, 3L * KeyRanges.MAX_RANGES).forEach(i -> keys.add(5 * i));
    KeyRanges ranges = of(keys);
    assertThat(keys).allMatch(ranges::contains);
    assertThat(ranges.sizeBytes()).isLessThanOrEqualTo(16L * KeyRanges.MAX_RANGES);
  }
}
