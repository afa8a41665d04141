package blackboard.client.typing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.BlackboardException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@SuppressWarnings("SameNameButDifferent") // A caller may have its own copy of a program's class.
class LookAlikesTest {
  interface Older {
    sealed interface Payment {}

    record Card(String number) implements Payment {}

    record Cart(Set<Card> set, Map<String, List<Card>> map, Optional<Payment> paid) {}

    enum Verdict {
      DENIED,
      ALLOWED
    }
  }

  interface Newer {
    sealed interface Payment {}

    record Card(String number) implements Payment {}

    record Cart(Set<Card> set, Map<String, List<Card>> map, Optional<Payment> paid) {}

    enum Verdict {
      UNKNOWN,
      DENIED,
      ALLOWED
    }
  }

  @Test
  void aConstantIsCopiedByItsName() {
    assertThat(LookAlikes.READ.convert(Newer.Verdict.DENIED, Older.Verdict.class, "the answer"))
        .isEqualTo(Older.Verdict.DENIED);
    assertThatThrownBy(
            () -> LookAlikes.READ.convert(Newer.Verdict.UNKNOWN, Older.Verdict.class, "the answer"))
        .hasMessageContaining("UNKNOWN");
  }

  @Test
  void anArrayOfConstantsIsNotCopiedByTheirPlaces() {
    Newer.Verdict[] answer = {Newer.Verdict.DENIED};
    assertThat(LookAlikes.READ.convert(answer, Older.Verdict[].class, "the answer"))
        .isEqualTo(new Older.Verdict[] {Older.Verdict.DENIED});
  }

  @Test
  void recordsAreCopiedInsideCollectionsAndSealedInterfaces() {
    var mine = new Newer.Card("1");
    var theirs = new Older.Card("1");
    List<Object> given = List.of(Set.of(mine), Map.of("a", List.of(mine)), Optional.of(mine));
    var fields = Older.Cart.class.getRecordComponents();
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(i ->
                    LookAlikes.SAME_FIELDS.convert(given.get(i), fields[i].getGenericType(), "it")))
        .containsExactly(Set.of(theirs), Map.of("a", List.of(theirs)), Optional.of(theirs));
  }

  @Test
  void halfASurrogatePairIsNeitherCopiedNorTakenForAnotherKey() {
    var card = new Newer.Card("\uD83D");
    assertThatThrownBy(() -> LookAlikes.SAME_FIELDS.convert(card, Older.Card.class, "the key"))
        .isInstanceOf(BlackboardException.Refused.class);
    assertThatThrownBy(() -> Types.copies(List.of(card))).hasMessageContaining("surrogate");
    assertThat(Stream.of("?", "\uD83D", "\uD83C").map(key -> new CallContent(key).finish()))
        .doesNotHaveDuplicates();
  }
}
