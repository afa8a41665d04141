package blackboard.core.compression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.core.ledger.Cue;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CompressedTest {
  private static final int SEEDS = 400;

  @Test
  void anyBytesComeBackThroughBothLibrariesAndNeverShrinkPastTheBound() {
    int compressed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      byte[] plain = draw(new SplittableRandom(seed));
      var out = new Output();
      if (!Compressed.tryToWrite(plain, 0, plain.length, out)) {
        assertThat(out.size()).isZero();
        continue;
      }
      compressed++;
      assertThat(out.size()).isBetween(plain.length / Compressed.MOST_TIMES, plain.length);
      assertThat(Arrays.mismatch(Compressed.read(new Input(out.toArray())), plain)).isEqualTo(-1);

      var in = new Input(out.toArray());
      byte[] inJava = new byte[Compressed.readPlainLength(in)];
      Zstandard.decompressInJava(in.array(), in.position(), in.remaining(), inJava);
      assertThat(Arrays.mismatch(inJava, plain)).as("seed %d", seed).isEqualTo(-1);
    }
    assertThat(compressed).isBetween(SEEDS / 5, SEEDS - 1);
  }

  @Test
  void anEntryKeepsItsHeaderAndItsDelta() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var header = new EntryHeader(random.nextLong(), random.nextLong(100));
      Cue cue = random.nextBoolean() ? Cue.NONE : Cue.took(random.nextLong(1L << 40));
      byte[] delta = draw(random);
      var plain = new Output();
      header.write(new Store(1 << 20), cue, plain);
      plain.raw(delta);

      byte[] entry = EntryHeader.compress(plain);

      assertThat(EntryHeader.read(new Input(entry))).isEqualTo(header);
      assertThat(EntryHeader.cueOf(entry)).isEqualTo(cue);
      assertThat(EntryHeader.formatOf(entry)).isEqualTo(EntryHeader.formatOf(plain.array()));
      assertThat(EntryHeader.plainLength(entry)).isEqualTo(plain.size());
      Input read = EntryHeader.deltaOf(entry);
      assertThat(Arrays.mismatch(read.raw(read.remaining()), delta)).isEqualTo(-1);
    }
  }

  @Test
  void changedBytesAreRefusedAsMalformedOrStayWithinTheBound() {
    int refused = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      byte[] plain = draw(random);
      var out = new Output();
      if (Compressed.tryToWrite(plain, 0, plain.length, out)) {
        byte[] changed = Arrays.copyOf(out.toArray(), out.size() - random.nextInt(2));
        changed[random.nextInt(Math.min(changed.length, 40))] ^= (byte) random.nextInt(1, 256);
        try {
          assertThat(Compressed.read(new Input(changed)).length)
              .isLessThanOrEqualTo(Compressed.MOST_TIMES * changed.length);
        } catch (MalformedException _) {
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(SEEDS / 10);
  }

  @Test
  void whatIsTooLargeStaysPlainAndIsNotBelieved() {
    byte[] large = noise(Compressed.MOST_PLAIN_BYTES + 1, 4, new SplittableRandom(1));
    assertThat(Compressed.tryToWrite(large, 1, large.length - 1, new Output())).isTrue();
    var out = new Output();
    assertThat(Compressed.tryToWrite(large, 0, large.length, out)).isFalse();
    out.unsigned(large.length);
    out.raw(large);
    assertThatThrownBy(() -> Compressed.read(new Input(out.toArray())))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void storedBytesStayReadable() {
    // Thirty times the byte 7, in one block.
    byte[] stored = HexFormat.of().parseHex("1e" + "28b52ffd201e" + "f3000007");
    assertThat(Compressed.read(new Input(stored))).hasSize(30).containsOnly(7);
  }

  /** Noise of a few bits or of all, with stretches that repeat. */
  private static byte[] draw(SplittableRandom random) {
    byte[] bytes = noise(random.nextInt(1 << random.nextInt(1, 20)), random.nextInt(9), random);
    for (int repeats = random.nextInt(20); repeats > 0; repeats--) {
      int length = random.nextInt(bytes.length / 8 + 1);
      int last = bytes.length - length;
      System.arraycopy(bytes, random.nextInt(last + 1), bytes, random.nextInt(last + 1), length);
    }
    return bytes;
  }

  private static byte[] noise(int length, int bits, SplittableRandom random) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    for (int i = 0; i < length; i++) {
      bytes[i] &= (byte) ((1 << bits) - 1);
    }
    return bytes;
  }
}
