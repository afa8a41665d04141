package blackboard.client.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

  /** Reading it loses something, so encoding it again gives other bytes. */
  record Capped(int level, byte[] bytes) {
    Capped {
      level = Math.min(level, 10);
    }
  }

  record Uncapped(int level, byte[] bytes) {}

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
    var table = new RowsByKey();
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
