package blackboard.wire.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PatchTest {
  private final Random random = new Random(1);

  private byte[] row(int length) {
    byte[] row = new byte[length];
    random.nextBytes(row);
    return row;
  }

  @Test
  void anyChangeComesBackAndCanBeUndone() {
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
      byte[] patch = Patch.between(before, after);
      assertThat(Patch.apply(before, patch)).isEqualTo(after);
      assertThat(before).isEqualTo(kept);
      assertThat(Patch.isEmpty(patch)).isEqualTo(Arrays.equals(before, after));
      Patch.undoInPlace(after, patch, 0);
      assertThat(after).isEqualTo(before);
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
      assertThat(Patch.between(before, after.array()).length).isLessThan(1010);
    }
  }

  @Test
  void aDamagedPatchThatIsRefusedLeavesItsRowAsItWas() {
    int refused = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] before = row(256 + random.nextInt(8));
      byte[] patch = Patch.between(before, row(before.length));
      patch[random.nextInt(patch.length)] = (byte) random.nextInt();
      byte[] row = before.clone();
      try {
        Patch.applyNext(new Input(patch, 0, patch.length - random.nextInt(2)), row);
      } catch (MalformedException _) {
        refused++;
        assertThat(row).isEqualTo(before);
      }
    }
    assertThat(refused).isGreaterThan(2000);
  }

  @Test
  void aPatchThatIsCutShortOrMeantForALongerRowIsRefused() {
    byte[] before = row(1000);
    byte[] patch = Patch.between(before, row(1000));
    assertThatThrownBy(() -> Patch.apply(before, Arrays.copyOf(patch, 500)))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> Patch.apply(row(300), patch)).isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> Patch.read(new Input(patch), 300))
        .isInstanceOf(MalformedException.class);
  }
}
