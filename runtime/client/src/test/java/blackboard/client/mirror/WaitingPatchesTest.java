package blackboard.client.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WaitingPatchesTest {
  private static final Key KEY = new Key(1, 0);
  private static final int SLOTS = 2000;

  record Shelf(int level, int[] slots) {}

  /** It is no plain record, so it is patched as bytes. */
  record LowShelf(int level, int[] slots) {
    LowShelf {
      if (level > 50) throw new IllegalArgumentException("too high");
    }
  }

  /** The versions of one key, as a partition has them. */
  private static final class History {
    final List<SortedMap<Long, Shelf>> versions = new ArrayList<>();

    History(SortedMap<Long, Shelf> first) {
      versions.add(first);
    }

    static byte[] bytes(Shelf shelf) {
      return Codec.of(Shelf.class).encode(shelf);
    }

    KeyRows<Object> first(Codec<Object> codec) {
      return new KeyRows<>(KEY, codec, 0, rows(Map.of(), versions.getFirst()), null);
    }

    Stride.Part push(SortedMap<Long, Shelf> next) {
      var change = new Push.Change(KEY, rows(versions.getLast(), next));
      versions.add(next);
      return new Stride(new Push(0, versions.size() - 1, 0, List.of(List.of(change))), 0).table(0);
    }

    private static List<Reply.Row> rows(Map<Long, Shelf> before, SortedMap<Long, Shelf> after) {
      List<Reply.Row> rows = new ArrayList<>();
      after.forEach((row, shelf) -> {
        Shelf old = before.get(row);
        rows.add(
            old == null
                ? new Reply.Row(row, false, bytes(shelf))
                : new Reply.Row(row, true, Patch.between(bytes(old), bytes(shelf))));
      });
      return rows;
    }
  }

  private static SortedMap<Long, Shelf> only(int level, int firstSlot) {
    int[] slots = new int[SLOTS];
    slots[0] = firstSlot;
    return new TreeMap<>(Map.of(0L, new Shelf(level, slots)));
  }

  private static SortedMap<Long, Shelf> changed(SortedMap<Long, Shelf> rows, Random random) {
    var next = new TreeMap<Long, Shelf>(rows);
    next.replaceAll((_, shelf) -> {
      int[] slots = shelf.slots().clone();
      for (int left = random.nextInt(random.nextInt(30) == 0 ? 400 : 4); left > 0; left--) {
        slots[random.nextInt(SLOTS)] = random.nextInt();
      }
      return new Shelf(shelf.level(), slots);
    });
    if (random.nextInt(15) == 0) next.remove(random.nextLong(-2, 3));
    if (random.nextInt(15) == 0) next.put(random.nextLong(-2, 3), new Shelf(1, new int[SLOTS]));
    return next;
  }

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVersionIsExactWheneverItIsMade(int seed) {
    var random = new Random(seed);
    Codec<Object> codec = Codec.ofType(seed % 2 == 0 ? Shelf.class : LowShelf.class);
    var history = new History(only(1, 0));
    List<KeyRows<Object>> shown = new ArrayList<>(List.of(history.first(codec)));
    while (shown.size() < 100) {
      List<Stride.Part> path = new ArrayList<>();
      do {
        path.add(history.push(changed(history.versions.getLast(), random)));
      } while (random.nextInt(3) == 0);
      boolean mayWait = random.nextInt(10) > 0;
      shown.add(Objects.requireNonNull(Patching.along(path, KEY, shown.getLast(), codec, mayWait)));
      if (random.nextInt(8) == 0) assertThat(shown.getLast().make(codec)).isTrue();
    }

    assertThat(shown).anyMatch(rows -> rows.waiting != null);
    Collections.shuffle(shown, random);
    for (KeyRows<Object> rows : shown) {
      assertThat(rows.make(codec)).isTrue();
      Map<Long, Shelf> expected = history.versions.get((int) rows.fromVersion);
      assertThat(rows.size()).isEqualTo(expected.size());
      expected.forEach((row, shelf) ->
          assertThat(codec.encode(rows.find(row).orElseThrow())).isEqualTo(History.bytes(shelf)));
    }
  }

  @Test
  void rowsThatNobodyReadsAreSeldomCopiedAndWeighLittleMore() {
    Codec<Object> codec = Codec.ofType(Shelf.class);
    var history = new History(only(1, 0));
    KeyRows<Object> rows = history.first(codec);
    long firstBytes = rows.weightBytes;
    int copies = 0;
    for (int version = 1; version <= 200; version++) {
      List<Stride.Part> path = List.of(history.push(only(1, version)));
      rows = Objects.requireNonNull(Patching.along(path, KEY, rows, codec, true));
      copies += rows.waiting == null ? 1 : 0;
      assertThat(rows.weightBytes).isBetween(firstBytes, firstBytes * 5 / 4);
    }
    assertThat(copies).isBetween(1, 10);
  }

  @Test
  void aVersionThatItsRecordRefusesSpoilsNoOther() {
    Codec<Object> codec = Codec.ofType(LowShelf.class);
    var history = new History(only(1, 0));
    KeyRows<Object> high =
        Objects.requireNonNull(
            Patching.along(
                List.of(history.push(only(60, 0))), KEY, history.first(codec), codec, true));
    assertThat(high.make(codec)).isFalse();

    KeyRows<Object> low =
        Objects.requireNonNull(
            Patching.along(List.of(history.push(only(2, 0))), KEY, high, codec, true));
    assertThat(low.make(codec)).isTrue();
    assertThat(low).singleElement().extracting("level").isEqualTo(2);
  }
}
