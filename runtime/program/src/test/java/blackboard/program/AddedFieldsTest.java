package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class AddedFieldsTest {
  enum Colour {
    RED,
    GREEN
  }

  enum Only {
    ONE
  }

  sealed interface Tree {}

  sealed interface Twig extends Tree {}

  record Bud() implements Twig {}

  record Leaf(long weight, Colour colour) implements Twig {}

  record Fork(Tree left, List<Tree> more, Colour colour) implements Tree {}

  record Wide(long a, int b, Long boxed, short[] shorts) {}

  record Everything(
      boolean flag,
      byte small,
      short medium,
      char letter,
      float single,
      Double twice,
      String text,
      OptionalInt some,
      OptionalLong none,
      Only only,
      Optional<Wide> wide,
      List<Bud> buds,
      List<Long> numbers,
      long[][] grid,
      String[] words,
      byte[] bytes,
      Tree tree) {}

  private static final Everything SAMPLE =
      new Everything(
          true,
          (byte) -1,
          (short) -300,
          'ß',
          1.5f,
          -2.5,
          "grüß",
          OptionalInt.of(1 << 20),
          OptionalLong.empty(),
          Only.ONE,
          Optional.of(new Wide(1, 2, 1L << 40, new short[] {1, -1})),
          List.of(new Bud(), new Bud()),
          List.of(1L, 1L << 50),
          new long[][] {{1, 2}, {}},
          new String[] {"a", ""},
          new byte[] {-1, -1, -1},
          new Fork(
              new Leaf(1000, Colour.GREEN),
              List.of(new Bud(), new Fork(new Bud(), List.of(), Colour.RED)),
              Colour.GREEN));

  interface User {
    record Id(long number) {}
  }

  interface Shop {
    record Id(String name, long branch) {}
  }

  record Parties(User.Id buyer, Shop.Id shop, User.Id payer, Shop.Id payee, long cents) {}

  @Test
  void aLayoutsTextTellsNamesakesApart() {
    var shop = new Shop.Id("Corner", 2);
    var parties = new Parties(new User.Id(1), shop, new User.Id(0), shop, 900);
    var in = new Input(Codec.of(Parties.class).encode(parties));
    FieldShape.parse(Shapes.describe(Parties.class)).skipField(in, false);
    assertThat(in.remaining()).isZero();
  }

  enum Growth {
    Leaf
  }

  record Plant(Leaf leaf, Growth next, long age) {}

  @Test
  void aLayoutsTextTellsAConstantFromARecordOfItsName() {
    var plant = new Plant(new Leaf(1, Colour.RED), Growth.Leaf, 3);
    var in = new Input(Codec.of(Plant.class).encode(plant));
    FieldShape.parse(Shapes.describe(Plant.class)).skipField(in, false);
    assertThat(in.remaining()).isZero();
  }

  @Test
  void aLayoutsTextIsEnoughToPassOverAnyValue() throws ReflectiveOperationException {
    for (RecordComponent field : Everything.class.getRecordComponents()) {
      Object value = field.getAccessor().invoke(SAMPLE);
      var in = new Input(Codec.ofType(field.getGenericType()).encode(value));
      FieldShape.parse(Shapes.describe(field.getGenericType())).skipField(in, false);
      assertThat(in.remaining()).as(field.getName()).isZero();
    }
    var whole = new Input(Codec.of(Everything.class).encode(SAMPLE));
    FieldShape.parse(Shapes.describe(Everything.class)).skipField(whole, false);
    assertThat(whole.remaining()).isZero();
  }
}
