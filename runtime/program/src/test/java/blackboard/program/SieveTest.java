package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SieveTest {
  enum Size {
    SMALL,
    LARGE
  }

  record Plain(long id, String name, double price, Size size, boolean sold, int count) {
    Plain {
      if (count < 0) throw new IllegalArgumentException("a negative count");
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Wide(long id, int count, long[] cells, long after) {}

  record Tidied(long id, String name, long least) {
    Tidied(long id, String name, long least) {
      name = name.toLowerCase(Locale.ROOT);
      this.id = id;
      this.name = name;
      this.least = least < 5 ? 5 : least;
    }
  }

  record Untidy(long id, String name, long least) {}

  record Older(long id, String name) {}

  static final class Types implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.bag(Plain.class, ids, Plain::id);
      rules.bag(Wide.class, ids, Wide::id);
      rules.bag(Tidied.class, ids, Tidied::id);
    }
  }

  private final Schema schema = Schema.of(new Types(), null);

  private Predicate<byte[]> sieve(Class<?> record, int field, Object value) {
    TupleType type = schema.type(record);
    return schema.sieve(
        type, new Filter(type.id(), Optional.empty(), List.of(type.equal(field, value))));
  }

  private static byte[] bytes(Object tuple) {
    return Codec.ofType(tuple.getClass()).encode(tuple);
  }

  @Test
  void tellsTuplesApartByEachField() {
    List<Object> values = List.of(300L, "tea", 1.5, Size.LARGE, true, 70_000);
    for (int field = 0; field < values.size(); field++) {
      assertThat(sieve(Plain.class, field, values.get(field)))
          .accepts(bytes(new Plain(300, "tea", 1.5, Size.LARGE, true, 70_000)))
          .rejects(bytes(new Plain(44, "teapot", 1.25, Size.SMALL, false, 4)));
    }
  }

  @Test
  void readsIntegersAtTheirFullWidthBesideAnArray() {
    assertThat(sieve(Wide.class, 1, 7))
        .accepts(bytes(new Wide(1, 7, new long[2], 9)))
        .rejects(bytes(new Wide(7, 7 + 256, new long[2], 9)));
    assertThat(sieve(Wide.class, 3, 9L)).accepts(bytes(new Wide(1, 7, new long[2], 9)));
  }

  @Test
  void passesWhatAConstructorOrADefaultMayTurnIntoAMatch() {
    byte[] untidy = bytes(new Untidy(1, "TEA", 2));
    assertThat(sieve(Tidied.class, 1, "tea")).accepts(untidy);
    assertThat(sieve(Tidied.class, 2, 5L)).accepts(untidy);
    assertThat(sieve(Tidied.class, 0, 2L)).rejects(untidy);
    assertThat(sieve(Plain.class, 5, 0)).accepts(bytes(new Older(1, "tea")));
  }
}
