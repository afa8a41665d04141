package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.space.Filter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The bytes and the layouts of types whose nested records have gained fields. */
@SuppressWarnings({"SameNameButDifferent", "ArrayRecordComponent"}) // Each is one type's revision.
class ExtensionTest {
  interface First {
    enum Size {
      SMALL
    }

    sealed interface Event {
      record Lost() implements Event {}

      record Sent(Item item) implements Event {}
    }

    record Mark() {}

    record Item(long id, Size size, List<Item> parts) {}

    record Box(Item item, Map<String, Event> events, Set<Mark> marks, int[] counts, Mark last) {}
  }

  interface Second {
    enum Size {
      SMALL,
      LARGE
    }

    sealed interface Event {
      record Lost(String why) implements Event {}

      record Sent(Item item) implements Event {}
    }

    record Mark(double weight) {}

    record Item(long id, Size size, List<Item> parts, int tip) {}

    record Box(
        Item item,
        Map<String, Event> events,
        Set<Mark> marks,
        int[] counts,
        Mark last,
        long added) {}
  }

  interface Third {
    sealed interface Event {
      record Lost(String why) implements Event {}

      record Sent(Item item) implements Event {}
    }

    record Item(
        long id,
        Second.Size size,
        List<Item> parts,
        int tip,
        int[] bins,
        UUID code,
        Optional<Item> spare) {}

    record Box(
        Item item,
        Map<String, Event> events,
        Set<Second.Mark> marks,
        int[] counts,
        Second.Mark last,
        long added) {}
  }

  private static Schema define(Class<? extends Record> record, Schema before) {
    return Schema.of(
        rules -> rules.table(record, rules.hashed(Long.class), _ -> 0L), before.layout());
  }

  private static Schema define(Class<? extends Record> record) {
    return Schema.of(rules -> rules.table(record, rules.hashed(Long.class), _ -> 0L), null);
  }

  private final Schema first = define(First.Box.class);
  private final Schema second = define(Second.Box.class, first);
  private final Schema third = define(Third.Box.class, second);

  private static Codec<Object> codec(Schema schema) {
    return schema.types().getFirst().codec();
  }

  private static First.Box firstBox() {
    var part = new First.Item(-2, First.Size.SMALL, List.of());
    return new First.Box(
        new First.Item(1, First.Size.SMALL, List.of(part, part)),
        Map.of("a", new First.Event.Lost(), "b", new First.Event.Sent(part)),
        Set.of(new First.Mark()),
        new int[] {1, 2},
        new First.Mark());
  }

  /** With 0, every added field has its default. */
  private static Second.Box secondBox(int n) {
    var part = new Second.Item(-2, Second.Size.SMALL, List.of(), -300 * n);
    var plain = new Second.Item(-2, Second.Size.SMALL, List.of(), 0);
    return new Second.Box(
        new Second.Item(1, Second.Size.SMALL, List.of(plain, part), 0),
        Map.of("a", new Second.Event.Lost("x".repeat(n)), "b", new Second.Event.Sent(part)),
        Set.of(new Second.Mark(n)),
        new int[] {1, 2},
        new Second.Mark(2 * n),
        n);
  }

  private static Third.Box thirdBox(int n, int m) {
    var plain =
        new Third.Item(
            -2, Second.Size.SMALL, List.of(), 0, new int[0], new UUID(0, 0), Optional.empty());
    var part =
        new Third.Item(
            -2,
            Second.Size.SMALL,
            List.of(),
            -300 * n,
            new int[m],
            new UUID(m, 0),
            Optional.of(plain).filter(_ -> m > 0));
    return new Third.Box(
        new Third.Item(
            1,
            Second.Size.SMALL,
            List.of(plain, part),
            0,
            new int[0],
            new UUID(0, 0),
            Optional.empty()),
        Map.of("a", new Third.Event.Lost("x".repeat(n)), "b", new Third.Event.Sent(part)),
        Set.of(new Second.Mark(n)),
        new int[] {1, 2},
        new Second.Mark(2 * n),
        n);
  }

  private static void assertReads(Schema reader, byte[] bytes, Record expected) {
    assertThat(codec(reader).decode(bytes)).usingRecursiveComparison().isEqualTo(expected);
  }

  @Test
  void everyRevisionReadsWhatEveryOtherWrote() {
    assertReads(second, codec(first).encode(firstBox()), secondBox(0));
    assertReads(third, codec(first).encode(firstBox()), thirdBox(0, 0));
    assertReads(third, codec(second).encode(secondBox(3)), thirdBox(3, 0));
    byte[] newest = codec(third).encode(thirdBox(3, 4));
    assertReads(third, newest, thirdBox(3, 4));
    assertReads(second, newest, secondBox(3));
    assertReads(first, newest, firstBox());
    assertReads(define(Second.Box.class, third), newest, secondBox(3));
    assertReads(define(First.Box.class, third), newest, firstBox());
  }

  @Test
  void aRollbackLeavesTheLayoutAndIsTriedIfItLacksAConstant() {
    for (var record : List.of(First.Box.class, Second.Box.class, Third.Box.class)) {
      assertThat(define(record, third).layout()).isEqualTo(third.layout());
      assertThat(third.layout().types().getFirst().hasConstantsBeyond(Layout.fieldsOf(record)))
          .isEqualTo(record.equals(First.Box.class));
    }
    assertThat(first.layout().including(third.layout())).isEqualTo(third.layout());
  }

  @Test
  void arraysAreChangedWhereTheyAreStored() {
    byte[] stored = AddedFields.join(new byte[3], codec(third).encode(thirdBox(3, 4)));
    var row = new OpenRow(third.types().getFirst(), stored, 3, stored.length - 3, () -> {});
    row.ints(box -> ((Third.Box) box).counts()).set(1, 77);
    row.ints(box -> ((Third.Box) box).item().parts().getLast().bins()).set(2, 88);
    var changed = (Third.Box) codec(third).decode(row.toBytes());
    assertThat(changed.counts()).containsExactly(1, 77);
    assertThat(changed.item().parts().getLast().bins()).containsExactly(0, 0, 88, 0);
  }

  @Test
  void aTemplateIsJudgedByTheBytesAlone() {
    TupleType type = third.types().getFirst();
    for (Third.Box box : List.of(thirdBox(0, 0), thirdBox(3, 0), thirdBox(0, 4))) {
      var filter =
          new Filter(
              0, Optional.empty(), List.of(type.equal(0, box.item()), type.equal(5, box.added())));
      assertThat(third.holds(type, filter, type.codec().encode(box))).isTrue();
      assertThat(third.holds(type, filter, type.codec().encode(thirdBox((int) box.added(), 1))))
          .isFalse();
    }
  }

  @Test
  void damagedBytesAreReadOrCalledMalformed() {
    var random = new Random(1);
    int malformed = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] bytes = codec(third).encode(thirdBox(3, 4));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(codec(third).decode(bytes)).isInstanceOf(Third.Box.class);
      } catch (MalformedException _) {
        malformed++;
      }
    }
    assertThat(malformed).isPositive();
  }

  interface Plain {
    enum Size {
      SMALL
    }

    record Item(long id, Size size) {}

    record Box(List<Item> items) {}
  }

  interface Tipped {
    record Item(long id, Second.Size size, long tip) {}

    record Box(List<Item> items) {}
  }

  interface InTheMiddle {
    record Item(long id, long tip, Plain.Size size) {}

    record Box(List<Item> items) {}
  }

  interface Renamed {
    record Item(long code, Plain.Size size, long tip) {}

    record Box(List<Item> items) {}
  }

  interface InASet {
    record Box(Set<Tipped.Item> items) {}
  }

  interface OtherField {
    record Box(List<Tipped.Item> things) {}
  }

  interface NoDefault {
    record Item(long id, Plain.Size size, Second.Mark mark) {}

    record Box(List<Item> items) {}
  }

  interface Taxed {
    record Item(long id, Plain.Size size, long tax) {}

    record Box(List<Item> items) {}
  }

  interface Noted {
    record Box(List<Plain.Item> items, String note) {}
  }

  interface OtherConstant {
    enum Size {
      SMALL,
      HUGE
    }

    record Item(long id, Size size) {}

    record Box(List<Item> items) {}
  }

  @Test
  void anyOtherChangeIsRefused() {
    Schema plain = define(Plain.Box.class);
    for (var record :
        List.of(
            InTheMiddle.Box.class,
            Renamed.Box.class,
            InASet.Box.class,
            OtherField.Box.class,
            NoDefault.Box.class)) {
      assertThatThrownBy(() -> define(record, plain)).hasMessageContaining("Box cannot change");
    }
  }

  @Test
  void noPlaceIsUsedAgainAfterARollback() {
    Schema rolledBack = define(Plain.Box.class, define(Tipped.Box.class, define(Plain.Box.class)));
    for (var record : List.of(Taxed.Box.class, Noted.Box.class, OtherConstant.Box.class)) {
      assertThatThrownBy(() -> define(record, rolledBack))
          .hasMessageContaining("Box cannot change");
    }
  }
}
