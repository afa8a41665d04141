package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import blackboard.api.InPlace;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.wire.space.Patch;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OpenRowTest {
  record Counts(long id, int[] first, int[] last) {}

  record OneTable() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Counts.class, rules.hashed(Long.class), Counts::id);
    }
  }

  private final TupleType type = Schema.of(new OneTable(), null).type(Counts.class);
  private final Random random = new Random(1);

  @Test
  void additionsInAnyOrderAndAmongSetsActAsOnPlainArrays() {
    for (int round = 0; round < 300; round++) {
      var model = new Counts(1, random.ints(1 + round).toArray(), random.ints(1000).toArray());
      byte[] bytes = type.codec().encode(model);
      var row = new OpenRow(type, bytes, 0, bytes.length, () -> {});
      change(row.ints(counts -> ((Counts) counts).last()), model.last());
      change(row.ints(counts -> ((Counts) counts).first()), model.first());
      assertThat(row.toBytes()).isEqualTo(type.codec().encode(model));
    }
  }

  @Test
  void onlyMarkedElementsAreSetWhateverCameBefore() {
    for (int length = 1; length < 200; length++) {
      var model = new Counts(1, random.ints(length).toArray(), new int[] {7});
      byte[] bytes = type.codec().encode(model);
      var row = new OpenRow(type, bytes, 0, bytes.length, () -> {});
      InPlace.Ints stored = row.ints(counts -> ((Counts) counts).first());
      stored.setWhere(new long[Math.ceilDiv(length, Long.SIZE)], new int[length]);
      assertThat(row.isChanged()).isFalse();
      if (length % 3 == 0) change(stored, model.first());
      for (int round = 0; round < 2; round++) {
        int[] values = random.ints(length + round).toArray();
        long[] bits = new long[Math.ceilDiv(length, Long.SIZE)];
        for (int i = random.nextInt(5); i < length; i += 1 + random.nextInt(5)) {
          bits[i >> 6] |= 1L << i;
          model.first()[i] = values[i];
        }
        stored.setWhere(bits, values);
        Arrays.fill(values, 0);
        Arrays.fill(bits, 0);
        assertThat(row.toBytes()).isEqualTo(type.codec().encode(model));
      }
    }
  }

  @Test
  void aMarkPastTheEndOfAnArrayIsRefused() {
    byte[] bytes = type.codec().encode(new Counts(1, new int[3], new int[3]));
    InPlace.Ints stored =
        new OpenRow(type, bytes, 0, bytes.length, () -> {}).ints(it -> ((Counts) it).first());
    assertThatIndexOutOfBoundsException()
        .isThrownBy(() -> stored.setWhere(new long[] {1 << 3}, new int[8]));
  }

  @Test
  void neighboursThatAreSetAlikeInALongArrayShareAStep() {
    var model = new Counts(1, new int[0], random.ints(50_000).toArray());
    byte[] bytes = type.codec().encode(model);
    var row = new OpenRow(type, bytes, 0, bytes.length, () -> {});
    InPlace.Ints stored = row.ints(counts -> ((Counts) counts).last());
    int amount = 1;
    for (int index = 0; index < stored.length(); index++) {
      amount = random.nextInt(20) == 0 ? random.nextInt(5) : amount;
      if (random.nextInt(50) > 0) {
        model.last()[index] += amount;
        stored.set(index, model.last()[index]);
      }
    }
    byte[] patch = row.patch();
    assertThat(Patch.apply(bytes, patch)).isEqualTo(type.codec().encode(model));
    assertThat(patch.length).isLessThan(stored.length() / 4);
  }

  private void change(InPlace.Ints stored, int[] model) {
    for (int end = 0; end < model.length; ) {
      int first =
          random.nextInt(80) == 0 ? end / 2 : Math.min(end + random.nextInt(9), model.length);
      int count = random.nextInt(Math.min(1 << random.nextInt(9), model.length - first) + 1);
      int amount = random.nextInt() >> random.nextInt(32);
      stored.add(first, count, amount);
      for (end = first; end < first + count; end++) {
        model[end] += amount;
      }
      int index = random.nextInt(model.length);
      if (random.nextInt(80) == 0) {
        model[index] = amount;
        stored.set(index, amount);
      }
      int[] copy = new int[random.nextInt(model.length - index + 1)];
      stored.copyTo(index, copy, copy.length);
      assertThat(copy).isEqualTo(Arrays.copyOfRange(model, index, index + copy.length));
      int[] shifted = new int[3 + copy.length];
      stored.copyInto(index, shifted, 3, copy.length);
      assertThat(Arrays.copyOfRange(shifted, 3, shifted.length)).isEqualTo(copy);
      assertThat(stored.get(index)).isEqualTo(model[index]);
    }
    assertThatIndexOutOfBoundsException().isThrownBy(() -> stored.add(model.length, 1, 1));
  }
}
