package blackboard.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Packed;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedArraysTest {
  record Plain(int[] ints, long[] longs, int last) {}

  record Tight(@Packed int[] ints, @Packed long[] longs, int last) {}

  record Wrong(@Packed double[] numbers) {}

  private final Codec<Plain> plain = Codec.of(Plain.class);
  private final Codec<Tight> tight = Codec.of(Tight.class);
  private final Random random = new Random(1);

  @Test
  void eitherRecordReadsWhatEitherWrote() {
    for (int round = 0; round < 3000; round++) {
      long[] longs = numbers();
      int[] ints = Arrays.stream(numbers()).mapToInt(number -> (int) number).toArray();
      byte[] asPlain = plain.encode(new Plain(ints, longs, round));
      byte[] asTight = tight.encode(new Tight(ints, longs, round));
      assertThat(plain.encode(plain.decode(asTight))).isEqualTo(asPlain);
      assertThat(tight.encode(tight.decode(asPlain))).isEqualTo(asTight);
    }
  }

  @Test
  void smallStepsTakeAByteEachDespiteAnOutlier() {
    int[] ints = IntStream.range(0, 1000).map(i -> 1_000_000 + 100 * i).toArray();
    ints[500] = -1;
    byte[] bytes = tight.encode(new Tight(ints, new long[0], 7));
    assertThat(bytes).hasSizeLessThan(1040);
    var in = new Input(bytes);
    PackedArrays.skip(in);
    assertThat(in.remaining()).isEqualTo(1 + Integer.BYTES);
  }

  @Test
  void damagedBytesAreReadOrRefusedAsMalformed() {
    int refused = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] bytes = tight.encode(new Tight(new int[] {1, 2, 1 << 30, 3}, numbers(), 0));
      bytes[random.nextInt(Math.min(30, bytes.length))] = (byte) random.nextInt();
      try {
        assertThat(tight.decode(bytes).longs().length).isLessThan(bytes.length);
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void otherTypesAreRefusedByName() {
    assertThatThrownBy(() -> Codec.of(Wrong.class)).hasMessageContaining("Wrong.numbers: only");
  }

  private long[] numbers() {
    long[] numbers = new long[random.nextInt(60)];
    int shift = random.nextInt(Long.SIZE);
    boolean walks = random.nextBoolean();
    long from = random.nextBoolean() ? random.nextLong() : Long.MAX_VALUE;
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = from + (random.nextLong() >> (random.nextInt(20) == 0 ? 0 : shift));
      from = walks ? numbers[i] : from;
    }
    return numbers;
  }
}
