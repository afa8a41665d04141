package blackboard.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Colour {
    RED,
    GREEN
  }

  sealed interface Shape {}

  sealed interface Leaf extends Shape {}

  record Nothing() implements Leaf {}

  record Scalars(boolean z, byte b, short s, char c, int i, long l, float f, double d, Long box)
      implements Leaf {}

  record Bulk(
      long id,
      int n,
      boolean[] z,
      byte[] b,
      short[] s,
      char[] c,
      int[] i,
      long[] l,
      float[] f,
      double[] d,
      int[][] rows)
      implements Leaf {}

  record Text(String text, Colour colour, OptionalInt i, OptionalLong l, List<Nothing> none)
      implements Leaf {}

  record Tree(List<Shape> parts, Optional<Tree> next) implements Shape {}

  record Old(long id) {}

  record New(
      long id, int count, String name, double share, List<Long> ids, Colour colour, int[] more) {}

  record Positive(long value) {
    Positive {
      if (value <= 0) {
        throw new IllegalArgumentException("not positive");
      }
    }
  }

  record Unstorable(Object anything) {}

  private static final Codec<Shape> SHAPES = Codec.of(Shape.class);

  private static Shape draw(Random r, int depth) {
    long l = r.nextLong() >> r.nextInt(64);
    int n = r.nextInt(5);
    return switch (r.nextInt(depth > 3 ? 4 : 5)) {
      case 0 -> new Nothing();
      case 1 ->
          new Scalars(
              r.nextBoolean(),
              (byte) l,
              (short) l,
              (char) l,
              (int) l,
              l,
              r.nextFloat(),
              r.nextDouble(),
              -l);
      case 2 ->
          new Bulk(
              l,
              n,
              new boolean[] {true, false},
              new byte[n],
              new short[] {(short) l},
              new char[] {(char) l},
              r.ints(n).toArray(),
              r.longs(n).toArray(),
              new float[] {r.nextFloat()},
              r.doubles(n).toArray(),
              new int[][] {{n}, {}});
      case 3 ->
          new Text(
              "é😀" + l,
              Colour.values()[n % 2],
              OptionalInt.of(n),
              n > 2 ? OptionalLong.of(l) : OptionalLong.empty(),
              Stream.generate(Nothing::new).limit(n).toList());
      default ->
          new Tree(
              Stream.generate(() -> draw(r, depth + 1)).limit(n).toList(),
              n == 0 ? Optional.of(new Tree(List.of(), Optional.empty())) : Optional.empty());
    };
  }

  @Test
  void randomValuesComeBackEqual() {
    var random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      Shape shape = draw(random, 0);
      assertThat(SHAPES.decode(SHAPES.encode(shape))).usingRecursiveComparison().isEqualTo(shape);
    }
  }

  @Test
  void damagedBytesDecodeOrAreCalledMalformed() {
    var random = new Random(2);
    int refused = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] bytes = SHAPES.encode(draw(random, 0));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        SHAPES.decode(bytes);
      } catch (MalformedException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(5_000, 45_000);
  }

  @Test
  void everyTruncationIsMalformed() {
    var random = new Random(3);
    for (int i = 0; i < 100; i++) {
      byte[] bytes = SHAPES.encode(draw(random, 2));
      for (int length = 0; length < bytes.length; length++) {
        byte[] cut = Arrays.copyOf(bytes, length);
        assertThatThrownBy(() -> SHAPES.decode(cut)).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void aHugeLengthAllocatesNothing() {
    var out = new Output();
    out.unsigned(Integer.MAX_VALUE - 100);
    assertThatThrownBy(() -> Codec.of(long[].class).decode(out.toArray()))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void depthIsBounded() {
    var tree = new Tree(List.of(), Optional.empty());
    var out = new Output();
    for (int i = 0; i < 10_000; i++) {
      tree = new Tree(List.of(), Optional.of(tree));
      out.raw(new byte[] {0, 1});
    }
    Tree deep = tree;
    assertThatThrownBy(() -> SHAPES.encode(deep)).hasMessageContaining("nested more than");
    assertThatThrownBy(() -> Codec.of(Tree.class).decode(out.toArray()))
        .hasMessageContaining("nested more than");
  }

  @Test
  void tuplesOfAnotherRevisionGetDefaultsOrLoseTheirLastFields() {
    var older = Codec.ofTuple(Old.class, false, 1);
    var newer = Codec.ofTuple(New.class, false, 1);
    assertThat(newer.decode(older.encode(new Old(7))))
        .usingRecursiveComparison()
        .isEqualTo(new New(7, 0, "", 0, List.of(), Colour.RED, new int[0]));
    var full = new New(8, 1, "x", 0.5, List.of(3L), Colour.GREEN, new int[] {4});
    assertThat(newer.decode(newer.encode(full))).usingRecursiveComparison().isEqualTo(full);
    assertThat(older.decode(newer.encode(full))).isEqualTo(new Old(8));
  }

  @Test
  void mistakesNameTheField() {
    assertThatThrownBy(() -> SHAPES.encode(new Tree(null, Optional.empty())))
        .hasMessageContaining("Tree.parts is null");
    assertThatThrownBy(() -> Codec.of(Unstorable.class))
        .hasMessageContaining("Unstorable.anything: java.lang.Object cannot be stored");
    assertThatThrownBy(() -> Codec.of(Positive.class).decode(new byte[1]))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("not positive");
  }
}
