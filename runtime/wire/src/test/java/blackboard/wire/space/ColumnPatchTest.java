package blackboard.wire.space;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.SplitValue;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnPatchTest {
  private final Random random = new Random(1);

  record Counts(int[] counts) {}

  private record Change(byte[] before, byte[] patch, byte[] after) {}

  /** Has gaps, repeats and amounts of every kind, and arrays at any offset. */
  private Change change(boolean inSteps) {
    byte[] before = new byte[random.nextInt(1 << random.nextInt(3, 15))];
    random.nextBytes(before);
    ByteBuffer after = ByteBuffer.wrap(before.clone()).order(ByteOrder.LITTLE_ENDIAN);
    int[] amounts = random.ints(1 << random.nextInt(8)).toArray();
    int widestGap = 1 << random.nextInt(10);
    var patch = random.nextBoolean() ? Patch.Writer.inColumns() : Patch.Writer.forManyStretches();
    if (inSteps) patch = Patch.Writer.inSteps();
    for (int at = 0; ; ) {
      at += 4 * random.nextInt(widestGap) + (random.nextInt(50) == 0 ? random.nextInt(4) : 0);
      int words = random.nextInt(4) == 0 ? random.nextInt(1, 2 << random.nextInt(10)) : 1;
      if (at + 4 * words > before.length) {
        return new Change(before, patch.finish(), after.array());
      }
      int amount = amounts[random.nextInt(amounts.length)];
      if (words == 1) {
        patch.add(at, amount);
      } else {
        patch.addToEach(at, words, amount);
      }
      for (int end = at + 4 * words; at < end; at += 4) {
        after.putInt(at, after.getInt(at) + amount);
      }
    }
  }

  @Test
  void anyChangeComesBackAndCanBeUndoneAtEitherLevel() {
    for (int i = 0; i < 10_000; i++) {
      Change change = change(i % 4 == 0);
      byte[] row = Patch.apply(change.before, change.patch);
      assertThat(Arrays.equals(row, change.after)).isTrue();
      assertThat(Patch.isEmpty(change.patch)).isEqualTo(Arrays.equals(change.before, row));
      var longer = new Input(Arrays.copyOf(change.patch, change.patch.length + 9));
      assertThat(Patch.read(longer, row.length)).isEqualTo(change.patch);
      assertThat(longer.remaining()).isEqualTo(9);
      Patch.undoInPlace(row, change.patch, 0);
      assertThat(Arrays.equals(row, change.before)).isTrue();
    }
  }

  @Test
  void aDamagedPatchThatIsRefusedLeavesItsRowAsItWas() {
    int refused = 0;
    for (int i = 0; i < 10_000; i++) {
      Change change = change(false);
      byte[] patch = change.patch;
      patch[random.nextInt(patch.length)] = (byte) random.nextInt();
      byte[] row = change.before.clone();
      try {
        Patch.applyNext(new Input(patch, 0, patch.length - random.nextInt(2)), row);
      } catch (MalformedException _) {
        refused++;
        assertThat(Arrays.equals(row, change.before)).isTrue();
      }
    }
    assertThat(refused).isGreaterThan(5000);
  }

  @Test
  void repeatsAreCountedAndTheFloorKeepsItsForm() {
    assertThat(HexFormat.of().formatHex(thousandSevens(Patch.Writer.inColumns())))
        .isEqualTo("e100" + "040c04" + "02000301" + "0000ff".repeat(3) + "0000e7" + "07000000");
    assertThat(thousandSevens(Patch.Writer.inSteps())).hasSize(1005);
  }

  /** The lines have so many steps that the one before is just in reach, or just beyond it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, RepeatPatch.REACH, RepeatPatch.REACH + 1})
  void aLineThatChangesAsTheOneBeforeTakesAFewBytes(int steps) {
    int[] amounts = random.ints(steps, 1, 1 << 20).toArray();
    int[] expected = new int[100 * 3 * steps];
    int start = Codec.of(Counts.class).encode(new Counts(expected)).length - 4 * expected.length;
    var writer = Patch.Writer.forManyStretches();
    for (int at = 0; at < expected.length; at += 3) {
      int amount = amounts[at / 3 % steps] + (at == 150 * steps ? 1 : 0);
      writer.addToEach(start + 4 * at, 2, amount);
      Arrays.fill(expected, at, at + 2, amount);
    }
    byte[] patch = writer.finish();

    var split = new SplitValue(Codec.ofType(Counts.class), new Counts(new int[expected.length]));
    Patch.applyInPlace(split, patch);
    assertThat(((Counts) split.decode()).counts()).isEqualTo(expected);
    if (steps <= RepeatPatch.REACH) {
      assertThat(patch.length).isLessThan(40 + 20 * steps);
    }
  }

  @Test
  void aValueIsPatchedWithoutItsBytes() {
    var split = new SplitValue(Codec.ofType(Counts.class), new Counts(new int[1001]));
    Patch.applyInPlace(split, thousandSevens(Patch.Writer.inColumns()));
    assertThat(split.decode())
        .isInstanceOfSatisfying(
            Counts.class, row -> assertThat(row.counts()).containsOnly(7, 0).endsWith(7, 0));
  }

  private static byte[] thousandSevens(Patch.Writer patch) {
    patch.addToEach(2, 1000, 7);
    return patch.finish();
  }
}
