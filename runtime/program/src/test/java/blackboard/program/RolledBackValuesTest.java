package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Packed;
import blackboard.wire.codec.Codec;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a rolled-back program's codec and merge make of the tuples of a later one. */
@SuppressWarnings({"SameNameButDifferent", "ArrayRecordComponent"}) // Each is one type's revision.
class RolledBackValuesTest {
  interface Old {
    record Item(String name) {}

    record Cart(Set<Item> items) {}

    record Track(int[] stops) {}

    record Van(long trips, Set<Track> tracks) {}

    record Offer(String seller, long cents) {}
  }

  record Item(String name, String size) {}

  record Cart(Set<Item> items) {}

  record Track(@Packed int[] stops, long toll) {}

  record Van(long trips, Set<Track> tracks) {}

  record Offer(String seller, long cents, String account) {}

  private record Rollback(Schema later, Schema earlier) {
    static Rollback of(Class<? extends Record> old, Class<? extends Record> grown) {
      Schema later = define(grown, define(old, null).layout());
      return new Rollback(later, define(old, later.layout()));
    }

    Codec<Object> wide() {
      return later.types().getFirst().codec();
    }

    Codec<Object> narrow() {
      return earlier.types().getFirst().codec();
    }
  }

  private static Schema define(Class<? extends Record> record, Layout before) {
    return Schema.of(
        rules -> rules.bag(record, rules.hashed(Long.class), _ -> 0L).merge((one, _) -> one),
        before);
  }

  private static final Cart SHIRTS =
      new Cart(Set.of(new Item("shirt", "S"), new Item("shirt", "M")));

  @Test
  void aSetIsReadWholeOrNotAtAll() {
    var carts = Rollback.of(Old.Cart.class, Cart.class);
    assertThatThrownBy(() -> carts.narrow().decode(carts.wide().encode(SHIRTS)))
        .hasMessageContaining("differ only in fields");
    var mixed = new Cart(Set.of(new Item("shirt", "S"), new Item("hat", "M")));
    assertThat(carts.narrow().decode(carts.wide().encode(mixed)))
        .isEqualTo(new Old.Cart(Set.of(new Old.Item("shirt"), new Old.Item("hat"))));
  }

  @Test
  void aMergeOfOlderTuplesMayMakeSuchASet() {
    var carts = Rollback.of(Old.Cart.class, Cart.class);
    byte[] empty = carts.narrow().encode(new Old.Cart(Set.of()));
    assertThat(carts.wide().decode(fold(carts.later, (_, _) -> SHIRTS, empty, empty)))
        .isEqualTo(SHIRTS);
  }

  @Test
  void packingAnArrayIsNoChangeOfItsRecord() {
    var vans = Rollback.of(Old.Van.class, Van.class);
    AddedFields added = vans.earlier.addedFields(0);
    var random = new Random(1);
    for (int trial = 0; trial < 100; trial++) {
      Set<Track> tracks =
          IntStream.range(1, 5)
              .mapToObj(length -> random.ints(length, 0, 100_000).toArray())
              .map(stops -> new Track(stops, Arrays.hashCode(stops)))
              .collect(Collectors.toSet());
      byte[] stored = vans.wide().encode(new Van(0, tracks));
      Set<Old.Track> known = ((Old.Van) vans.narrow().decode(stored)).tracks();
      byte[] written = vans.narrow().encode(new Old.Van(1, known));
      assertThat(added.strippedField(written, stored)).isEmpty();
      var van = (Van) vans.wide().decode(added.complete(written, stored));
      assertThat(van.trips).isEqualTo(1);
      assertThat(van.tracks).hasSize(4).allMatch(it -> it.toll == Arrays.hashCode(it.stops));

      known.iterator().next().stops()[0]++;
      assertThat(added.strippedField(vans.narrow().encode(new Old.Van(1, known)), stored))
          .contains("tracks");
    }
  }

  @Test
  void unaskedAMergeGivesNoSellerTheAccountOfAnother() {
    var offers = Rollback.of(Old.Offer.class, Offer.class);
    BinaryOperator<Object> undercut =
        (a, b) -> {
          var best = (Old.Offer) (((Old.Offer) a).cents() < ((Old.Offer) b).cents() ? a : b);
          return new Old.Offer(best.seller(), best.cents() - 1);
        };
    byte[] ann = offers.wide().encode(new Offer("Ann", 50, "Ann's"));
    byte[] dearer = offers.narrow().encode(new Old.Offer("Bob", 60));
    byte[] cheaper = offers.narrow().encode(new Old.Offer("Bob", 40));
    Schema unasked = define(Old.Offer.class, offers.later.layout().withMixing(Mixing.Answer.PARK));

    assertThat(Mixing.typesAtRisk(unasked)).containsExactly(0);
    assertThat(offers.wide().decode(fold(offers.earlier, undercut, ann, dearer)))
        .isEqualTo(offers.wide().decode(fold(offers.earlier, undercut, dearer, ann)))
        .isEqualTo(new Offer("Ann", 49, "Ann's"));
    for (Schema schema : new Schema[] {unasked, offers.earlier}) {
      assertThatThrownBy(() -> fold(schema, undercut, ann, cheaper))
          .hasMessageContaining("--keep-fields");
      assertThatThrownBy(() -> fold(schema, undercut, cheaper, ann))
          .hasMessageContaining("--keep-fields");
    }
    assertThat(offers.narrow().decode(fold(unasked, undercut, dearer, cheaper)))
        .isEqualTo(new Old.Offer("Bob", 39));
  }

  private static byte[] fold(
      Schema schema, BinaryOperator<Object> merge, byte[] waiting, byte[] arrived) {
    return Merges.fold(
        schema, schema.types().getFirst(), merge, waiting, arrived, (_, _, bytes) -> bytes);
  }
}
