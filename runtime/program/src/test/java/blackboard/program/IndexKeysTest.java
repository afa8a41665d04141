package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Index;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexKeysTest {
  private static final Position AT = new Position(new Key(1, 0), 0);

  enum Size {
    SMALL,
    MEDIUM,
    LARGE,
    HUGE
  }

  /** Its array makes its ints and longs fixed in width. */
  record Wide(
      long id,
      int[] cells,
      byte b,
      short s,
      char c,
      int i,
      Long boxed,
      float f,
      double d,
      Size size,
      LocalDate day,
      Instant at,
      Duration span) {}

  record Note(long id, String text, UUID ref, List<String> tags, String tidy) {
    Note {
      tidy = tidy.strip();
    }
  }

  interface Grown {
    record Note(long id, String text, UUID ref, List<String> tags, String tidy, int stars) {}
  }

  private static Wide wide(int step) {
    int value = new int[] {-100, -1, 0, 100}[step];
    return new Wide(
        value * (1L << 56),
        new int[step],
        (byte) value,
        (short) value,
        (char) (step * 20_000),
        value,
        (long) value,
        value / 8f,
        value / 1e300,
        Size.values()[step],
        LocalDate.ofEpochDay(value),
        step == 3 ? Instant.MAX : Instant.EPOCH.plusNanos(value),
        Duration.ofNanos(value));
  }

  @Test
  void everyKindOfFieldSortsAsItsValuesDo() {
    Schema schema =
        Schema.of(rules -> rules.table(Wide.class, rules.hashed(Long.class), Wide::id), null);
    TupleType type = schema.types().getFirst();
    List<byte[]> tuples =
        IntStream.range(0, 4).mapToObj(i -> type.codec().encode(wide(i))).toList();
    for (int field = 0; field < type.fields().size(); field++) {
      if (field == 1) continue;
      var order =
          Ordering.of(
              schema.layout().types().getFirst(),
              field,
              valueOf(type, field, wide(1)),
              valueOf(type, field, wide(3)),
              false);
      assertThat(tuples.stream().map(order::admits)).containsExactly(false, true, true, false);
      assertThat(tuples.stream().map(it -> order.markOf(AT, it)))
          .doesNotHaveDuplicates()
          .isSortedAccordingTo(order);
    }
  }

  private static Optional<byte[]> valueOf(TupleType type, int field, Wide tuple) {
    try {
      return Optional.of(
          type.equal(field, type.fields().get(field).getAccessor().invoke(tuple)).value());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Schema notes(Consumer<Index<Note>> index) {
    return Schema.of(
        rules -> index.accept(rules.table(Note.class, rules.hashed(Long.class), Note::id).index()),
        null);
  }

  @Test
  void aTupleThatIsOlderThanAFieldIsFiledUnderItsDefault() {
    Schema first = notes(index -> index.on(Note::text));
    var ref = new UUID(1, 2);
    byte[] old = first.types().getFirst().codec().encode(new Note(1, "é", ref, List.of("a"), ""));
    Schema next =
        Schema.of(
            rules ->
                rules
                    .table(Grown.Note.class, rules.hashed(Long.class), Grown.Note::id)
                    .index()
                    .on(Grown.Note::stars)
                    .on(Grown.Note::ref)
                    .on(Grown.Note::text),
            first.layout());
    TupleType type = next.types().getFirst();
    IndexKeys keys = next.indexes().getFirst();
    long filed = Objects.requireNonNull(keys.entryOf(AT, new Input(old))).group();
    IntFunction<OptionalLong> sought =
        stars ->
            keys.groupOf(
                new Filter(
                    0,
                    Optional.empty(),
                    List.of(type.equal(1, "é"), type.equal(2, ref), type.equal(5, stars))));
    assertThat(sought.apply(0)).hasValue(filed);
    assertThat(sought.apply(1).orElseThrow()).isNotEqualTo(filed);
    assertThat(filed).as("stored indexes depend on this hash").isEqualTo(-2283848577107066524L);
  }

  @Test
  void whatBytesCannotAnswerIsRefused() {
    assertThatThrownBy(() -> notes(_ -> {})).hasMessageContaining("names no field");
    assertThatThrownBy(() -> notes(it -> it.on(note -> note.id % 2)))
        .hasMessageContaining("accessor");
    assertThatThrownBy(() -> notes(it -> it.on(Note::tags)))
        .hasMessageContaining("only primitives");
    assertThatThrownBy(() -> notes(it -> it.on(Note::tidy))).hasMessageContaining("may change it");
    assertThatThrownBy(() -> notes(it -> it.sortedBy(Note::text)))
        .hasMessageContaining("by a string");
    assertThatThrownBy(() -> notes(it -> it.sortedBy(Note::id).on(Note::id)))
        .hasMessageContaining("already");
  }
}
