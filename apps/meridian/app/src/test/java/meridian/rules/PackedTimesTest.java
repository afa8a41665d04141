package meridian.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedTimesTest {
  private static final int[] EXTREMES = {-1, 0, Integer.MAX_VALUE};

  @Test
  void packedNewsChangeACliqueAsPlainOnesDo() {
    int packedCount = 0;
    for (int seed = 0; seed < 2000; seed++) {
      var random = new SplittableRandom(seed);
      int columns = random.nextInt(1, 40);
      int size = columns * random.nextInt(1, 40);
      Times before = draw(size, random);
      Times after = draw(size, random);
      var marks = new Marks(size);
      double share = random.nextDouble();
      marks.set(random.nextInt(size));
      IntStream.range(0, size).filter(_ -> random.nextDouble() < share).forEach(marks::set);
      int[] entries = marks.indexes();
      Times plain = after.at(entries);

      var news = new Edit.Retimed(1, marks.bits(), PackedTimes.pack(plain, entries, columns));

      packedCount += PackedTimes.isPacked(news.times()) ? 1 : 0;
      assertThat(news.count()).isEqualTo(entries.length);
      assertThat(news.unfolded().times().narrow()).as("seed %d", seed).isEqualTo(plain.narrow());
      int[] expected = before.narrow().clone();
      IntStream.of(entries).forEach(entry -> expected[entry] = after.narrow()[entry]);
      assertThat(news.applyTo(before).narrow()).isEqualTo(expected);
    }
    assertThat(packedCount).isGreaterThan(1500);
  }

  @Test
  void rowsThatDifferByOneAmountTakeAboutAByteATime() {
    int[] entries = IntStream.range(0, 40 * 40).toArray();
    int[] times = IntStream.of(entries).map(it -> it / 40 * 77_777 + it % 40 * 12_345).toArray();
    Times packed = PackedTimes.pack(Times.of(times), entries, 40);
    assertThat(packed.wide().length * Long.BYTES).isLessThan(times.length * 5 / 4);
  }

  @Test
  void timesThatNeedLongsStayAsTheyAre() {
    var wide = new Times(new int[0], new long[100]);
    assertThat(PackedTimes.pack(wide, IntStream.range(0, 100).toArray(), 10)).isSameAs(wide);
  }

  @Test
  void storedNewsStayReadable() {
    // The errors are 300, -1, -300 and 0.
    var stored = new Times(new int[] {2}, new long[] {0x00_04d7_01_04d8L});
    assertThat(PackedTimes.unpack(stored, new int[] {0, 1, 2, 3}).narrow())
        .containsExactly(300, 299, 299, 298);
  }

  private static Times draw(int size, SplittableRandom random) {
    int most = 1 << random.nextInt(1, 31);
    return Times.of(
        IntStream.range(0, size)
            .map(_ -> random.nextInt(8) == 0 ? EXTREMES[random.nextInt(3)] : random.nextInt(most))
            .toArray());
  }
}
