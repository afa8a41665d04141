package blackboard.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each record here stands beside the form in which it was released. */
class LaterFieldsTest {
  record OldInner(long number) {}

  record OldOuter(OldInner inner, String name) {}

  record OldWide(long number, byte[] bytes) {}

  record OldMessage(List<OldOuter> outers, OldWide wide, int last) {}

  record Inner(long number, @Since(7) long since) {}

  record Outer(
      Inner inner, String name, @Since(7) Optional<Inner> other, @Since(8) byte[] digest) {}

  record Wide(long number, byte[] bytes, @Since(7) boolean flag) {}

  record Message(List<Outer> outers, Wide wide, int last) {}

  /** The first bytes of this number, at its full width, are those of a mark. */
  private static final long LIKE_A_MARK = 0x80;

  @Test
  void defaultsLeaveTheReleasedBytes() {
    var outer = new Outer(new Inner(64, 0), "a", Optional.empty(), new byte[0]);
    var message = new Message(List.of(outer), new Wide(LIKE_A_MARK, new byte[128], false), 3);
    var released =
        new OldMessage(
            List.of(new OldOuter(new OldInner(64), "a")),
            new OldWide(LIKE_A_MARK, new byte[128]),
            3);

    byte[] bytes = Codec.of(OldMessage.class).encode(released);

    assertThat(Codec.of(Message.class).encode(message)).isEqualTo(bytes);
    assertThat(Codec.of(Message.class).decode(bytes)).usingRecursiveComparison().isEqualTo(message);
  }

  @Test
  void anyMixOfLaterFieldsIsReadBackAtAnyDepth() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      List<Outer> outers = new ArrayList<>();
      for (int i = random.nextInt(4); i > 0; i--) {
        outers.add(
            new Outer(
                inner(random),
                "n".repeat(random.nextInt(3) * 64),
                random.nextBoolean() ? Optional.of(inner(random)) : Optional.empty(),
                new byte[random.nextInt(2)]));
      }
      var wide = new Wide(LIKE_A_MARK, new byte[random.nextInt(3) * 64], random.nextBoolean());
      var message = new Message(outers, wide, random.nextInt());

      Codec<Message> codec = Codec.of(Message.class);
      assertThat(codec.decode(codec.encode(message))).usingRecursiveComparison().isEqualTo(message);
    }
  }

  private static Inner inner(SplittableRandom random) {
    return new Inner(random.nextInt(3) * 64L, random.nextInt(2));
  }

  record Newer(long number, @Since(7) long since, @Since(8) long more) {}

  @Test
  void aFieldThatThisReleaseLacksIsRefusedAndOneAtItsDefaultIsNotWritten() {
    Codec<Newer> newer = Codec.of(Newer.class);
    Codec<Inner> older = Codec.of(Inner.class);

    assertThat(older.decode(newer.encode(new Newer(1, 2, 0)))).isEqualTo(new Inner(1, 2));
    assertThatThrownBy(() -> older.decode(newer.encode(new Newer(1, 2, 3))))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aWitnessHearsOfTheFieldsThatAreNotAtTheirDefaults() {
    List<AnnotatedElement> heard = new ArrayList<>();

    ScopedValue.where(NewForms.WITNESS, heard::add)
        .run(() -> Codec.of(Newer.class).encode(new Newer(1, 0, 3)));

    assertThat(heard).extracting(it -> ((RecordComponent) it).getName()).containsExactly("more");
  }

  public record Twice(int first, @Since(5) String second, @Since(7) long third) implements Grown {
    public Twice(int first) {
      this(first, "", 0);
    }

    @Override
    public boolean hasLaterFields() {
      return first < 0;
    }
  }

  @Test
  void aRecordThatGrewInTheOldWayGrowsAgain() {
    Codec<Twice> codec = Codec.of(Twice.class);

    assertThat(codec.encode(new Twice(1))).containsExactly(2);
    assertThat(codec.encode(new Twice(-1, "a", 0))).containsExactly(1, 1, 'a');
    for (var value : List.of(new Twice(1), new Twice(1, "", 5), new Twice(-1, "a", 5))) {
      assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
    }
  }

  record NoPlace(double share, @Since(7) long since) {}

  record NoDefault(int count, @Since(7) Inner inner) {}

  record Unmarked(int count, @Since(7) long since, long more) {}

  @Test
  void aRecordThatCannotGrowSaysWhy() {
    assertThatThrownBy(() -> Codec.of(NoPlace.class)).hasMessageContaining("add a new case");
    assertThatThrownBy(() -> Codec.of(NoDefault.class)).hasMessageContaining("make it an Optional");
    assertThatThrownBy(() -> Codec.of(Unmarked.class)).hasMessageContaining("mark it too");
  }
}
