package blackboard.client.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyRowsTest {
  record Page(byte[] bytes) {}

  private static final Codec<Object> CODEC = Codec.ofType(Page.class);

  private static final Key KEY = new Key(1, 0);

  private static Page page(int mark) {
    byte[] bytes = new byte[1000];
    bytes[500] = (byte) mark;
    return new Page(bytes);
  }

  @Test
  void laterPatchesLeaveTheRowsOfEarlierVersionsAloneThoughNobodyHasReadThem() {
    int[] marks = {1, 1, 2, 2, 3};
    List<Reply.Row> whole = List.of(new Reply.Row(7, false, CODEC.encode(page(marks[0]))));
    List<KeyRows<Page>> versions = new ArrayList<>();
    versions.add(new KeyRows<>(KEY, CODEC, 0, whole, null));
    for (int i = 1; i < marks.length; i++) {
      byte[] patch = Patch.between(CODEC.encode(page(marks[i - 1])), CODEC.encode(page(marks[i])));
      versions.add(
          new KeyRows<>(KEY, CODEC, i, List.of(new Reply.Row(7, true, patch)), versions.getLast()));
    }
    for (int i = 0; i < marks.length; i++) {
      assertThat(versions.get(i).find(7).orElseThrow().bytes()).isEqualTo(page(marks[i]).bytes());
    }
  }

  record Show(Map<String, Boolean> seats) {}

  @Test
  void rowsWeighWhatTheirRecordsTake() {
    Codec<Object> codec = Codec.ofType(Show.class);
    var show =
        new Show(
            IntStream.range(0, 300).boxed().collect(Collectors.toMap(String::valueOf, _ -> true)));
    var rows =
        new KeyRows<Show>(
            KEY, codec, 0, List.of(new Reply.Row(0, false, codec.encode(show))), null);
    // An entry of a linked map takes 40 bytes, and a short string 48.
    assertThat(rows.weightBytes).isBetween(300L * 88, 300L * 120);
  }

  record Inner(int[] ints, long[] longs) {}

  record Mixed(long key, int[] first, String text, List<Inner> inner, Optional<Inner> last) {}

  private static KeyRows<Object> patched(
      KeyRows<Object> rows, Class<?> type, byte[] from, byte[] to) {
    List<Reply.Row> patch = List.of(new Reply.Row(0, true, Patch.between(from, to)));
    return new KeyRows<>(KEY, Codec.ofType(type), rows.fromVersion + 1, patch, rows);
  }

  private static KeyRows<Object> fetched(Class<?> type, byte[] bytes) {
    return new KeyRows<>(KEY, Codec.ofType(type), 0, List.of(new Reply.Row(0, false, bytes)), null);
  }

  /** Its encoding always has one length, though elements may move from one array to another. */
  private static Mixed mixed(Random random) {
    int moved = random.nextInt(8) == 0 ? random.nextInt(4) : 0;
    int mask = random.nextBoolean() ? 0x0100 : -1;
    IntSupplier word = () -> random.nextInt(4) == 0 ? random.nextInt() & mask : -1;
    LongSupplier pair = () -> (long) word.getAsInt() << 32 ^ word.getAsInt();
    BiFunction<Integer, Integer, Inner> inner =
        (ints, longs) ->
            new Inner(
                IntStream.generate(word).limit(ints).toArray(),
                LongStream.generate(pair).limit(longs).toArray());
    return new Mixed(
        pair.getAsLong(),
        IntStream.generate(word).limit(9).toArray(),
        random.nextBoolean() ? "abc".repeat(6000) : "abd" + "abc".repeat(5999),
        List.of(inner.apply(2 * moved, 3 - moved), inner.apply(5, 0)),
        Optional.of(inner.apply(1, 2)));
  }

  @Test
  void everyVersionOfARowWithArraysIsExactWhereverItsPatchesFall() {
    var random = new Random(3);
    Codec<Object> codec = Codec.ofType(Mixed.class);
    List<byte[]> bytes = Stream.generate(() -> codec.encode(mixed(random))).limit(1000).toList();
    var versions = new ArrayList<>(List.of(fetched(Mixed.class, bytes.getFirst())));
    for (int i = 1; i < bytes.size(); i++) {
      versions.add(patched(versions.getLast(), Mixed.class, bytes.get(i - 1), bytes.get(i)));
    }
    for (int i = 0; i < bytes.size(); i++) {
      assertThat(codec.encode(versions.get(i).find(0).orElseThrow())).isEqualTo(bytes.get(i));
      assertThat(versions.get(i).weightBytes).isEqualTo(versions.getFirst().weightBytes);
    }
  }

  private static byte[] inner(int... ints) {
    return Codec.of(Inner.class).encode(new Inner(ints, new long[3000]));
  }

  @Test
  void versionsShareTheArraysThatAPatchLeavesAlone() {
    KeyRows<Object> first = fetched(Inner.class, inner(1, 2));
    var after = (Inner) patched(first, Inner.class, inner(1, 2), inner(1, 3)).find(0).orElseThrow();
    assertThat(after.longs()).isSameAs(((Inner) first.find(0).orElseThrow()).longs());
  }

  record Sorted(int[] ints, long[] longs) {
    Sorted {
      Arrays.sort(ints);
    }
  }

  @Test
  void aRecordThatChangesItsArrayInPlaceIsPatchedFromItsOwnBytes() {
    KeyRows<Object> rows = fetched(Sorted.class, inner(1, 2, 3));
    rows = patched(rows, Sorted.class, inner(1, 2, 3), inner(9, 2, 3));
    rows = patched(rows, Sorted.class, inner(9, 2, 3), inner(8, 2, 3));
    assertThat(((Sorted) rows.find(0).orElseThrow()).ints()).containsExactly(2, 3, 8);
  }

  /** Reading it loses something, so encoding it again gives other bytes. */
  record Capped(int level, byte[] bytes) {
    Capped {
      level = Math.min(level, 10);
    }
  }

  record Uncapped(int level, byte[] bytes) {}

  @Test
  void aRowThatTakesNoPatchesNeedsNoFetchIfItIsPushedWhole() {
    Codec<Object> codec = Codec.ofType(Capped.class);
    byte[] high = Codec.of(Uncapped.class).encode(new Uncapped(50, new byte[1000]));
    byte[] low = Codec.of(Uncapped.class).encode(new Uncapped(3, new byte[1000]));
    var held = new KeyRows<>(KEY, codec, 0, List.of(new Reply.Row(0, false, high)), null);

    assertThat(Patching.along(pushOf(true, Patch.between(high, low)), KEY, held, codec, true))
        .isNull();
    assertThat(Patching.along(pushOf(false, low), KEY, held, codec, true))
        .singleElement()
        .extracting("level")
        .isEqualTo(3);
  }

  private static List<Stride.Part> pushOf(boolean isPatch, byte[] bytes) {
    var change = new Push.Change(KEY, List.of(new Reply.Row(0, isPatch, bytes)));
    return List.of(new Stride(new Push(0, 1, 0, List.of(List.of(change))), 0).table(0));
  }

  @Test
  void aRowThatItsRecordDoesNotGiveBackIsPatchedFromItsOwnBytes() {
    Codec<Object> codec = Codec.ofType(Capped.class);
    byte[] high = Codec.of(Uncapped.class).encode(new Uncapped(50, new byte[1000]));
    byte[] low = Codec.of(Uncapped.class).encode(new Uncapped(3, new byte[1000]));
    List<Reply.Row> whole = List.of(new Reply.Row(0, false, high));
    var first = new KeyRows<Capped>(KEY, codec, 0, whole, null);
    assertThat(first.takesPatches()).isFalse();
    var second = new KeyRows<>(KEY, codec, 1, whole, first);
    assertThat(second.takesPatches()).isTrue();
    List<Reply.Row> patch = List.of(new Reply.Row(0, true, Patch.between(high, low)));
    assertThat(new KeyRows<>(KEY, codec, 2, patch, second).find(0).orElseThrow().level())
        .isEqualTo(3);
  }

  @Test
  void rowsAreFoundByKeyThroughRemovalsAndGrowth() {
    var table = new RowsByKey(0);
    Map<Key, KeyRows<Object>> expected = new HashMap<>();
    var random = new Random(1);
    for (int step = 0; step < 50_000; step++) {
      var key = new Key((long) random.nextInt(1 + step / 20) << 40, random.nextInt(2));
      assertThat(table.get(key)).isSameAs(expected.get(key));
      if (random.nextBoolean()) {
        expected.put(key, new KeyRows<>(key, CODEC, step, List.of(), null));
        table.put(expected.get(key));
      } else {
        assertThat(table.remove(key)).isSameAs(expected.remove(key));
      }
    }
    assertThat(table.values()).hasSameSizeAs(expected.values());
  }
}
