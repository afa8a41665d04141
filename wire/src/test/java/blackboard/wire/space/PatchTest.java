package blackboard.wire.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PatchTest {
  private final Random random = new Random(1);

  private static byte[] patch(byte[] before, byte[] after) {
    var out = new Output();
    Patch.write(before, after, out);
    return out.toArray();
  }

  private byte[] row(int length) {
    byte[] row = new byte[length];
    random.nextBytes(row);
    return row;
  }

  @Test
  void anyChangeComesBackAndLeavesTheOldRowAlone() {
    for (int i = 0; i < 20_000; i++) {
      byte[] before = row(256 + random.nextInt(64));
      byte[] kept = before.clone();
      byte[] after = before.clone();
      for (int changes = random.nextInt(1 << random.nextInt(10)); changes > 0; changes--) {
        int at =
            random.nextInt(4) == 0
                ? after.length - 1 - random.nextInt(9)
                : random.nextInt(after.length);
        after[at] = (byte) (after[at] + (random.nextBoolean() ? 1 : random.nextInt()));
      }
      assertThat(Patch.apply(before, patch(before, after))).isEqualTo(after);
      assertThat(before).isEqualTo(kept);
      assertThat(Patch.isEmpty(patch(before, after))).isEqualTo(Arrays.equals(before, after));
    }
  }

  @Test
  void numbersThatChangeByTheSameAmountCostAByteEachWhereverTheirArrayBegins() {
    for (int offset = 9; offset < 13; offset++) {
      byte[] before = row(offset + 12_000);
      ByteBuffer after = ByteBuffer.wrap(before.clone()).order(ByteOrder.LITTLE_ENDIAN);
      for (int at = offset; at < before.length; at += 12) {
        after.putInt(at, after.getInt(at) + 123_457);
      }
      assertThat(patch(before, after.array()).length).isLessThan(1010);
    }
  }

  @Test
  void aPatchThatIsCutShortOrMeantForALongerRowIsRefused() {
    byte[] before = row(1000);
    byte[] patch = patch(before, row(1000));
    assertThatThrownBy(() -> Patch.apply(before, Arrays.copyOf(patch, 500)))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> Patch.apply(row(300), patch)).isInstanceOf(MalformedException.class);
  }
}
