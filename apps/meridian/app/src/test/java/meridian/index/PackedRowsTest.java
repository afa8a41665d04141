package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import java.util.Random;
import meridian.rules.Change;
import meridian.rules.Edit;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
  private static final Codec<Change> CODEC = Codec.of(Change.class);

  @Test
  void anyRowsComeBackAsTheyWereEvenIfPackedTwice() {
    var random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      Change plain = change(random, random.nextInt(200), 1 + random.nextInt(60));
      Change packed = plain.packed().packed();
      var back = new Change(packed.cell(), ((Edit.Traffic) packed.edit()).unpacked());
      assertThat(CODEC.encode(back)).isEqualTo(CODEC.encode(plain));
      assertThat(CODEC.encode(packed).length).isLessThanOrEqualTo(CODEC.encode(plain).length);
    }
  }

  @Test
  void aCellsShareOfADumpTakesUnderHalfTheBytes() {
    Change plain = change(new Random(2), 250, 5);
    assertThat(CODEC.encode(plain.packed()).length).isLessThan(CODEC.encode(plain).length / 2);
  }

  private static Change change(Random random, int rows, int homes) {
    long[] firsts = random.longs(homes).toArray();
    long[] from =
        random.ints(rows, 0, homes).mapToLong(i -> firsts[i] + random.nextInt(256)).toArray();
    long[] to =
        random.ints(rows, 0, homes).mapToLong(i -> firsts[i] + random.nextInt(256)).toArray();
    int[] weights = random.ints(rows).map(it -> it < 0 ? it % 14 : it).toArray();
    return new Change(7, new Edit.Traffic(from, to, weights));
  }
}
