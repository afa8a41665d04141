package blackboard.node.verbs;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/** Fields and records that a JSON library has its own ideas about. */
public class Oddities implements Program {
  enum Colour implements Mark {
    RED
  }

  sealed interface Mark permits Colour, Dot, Card.Paid, Cash.Paid {}

  record Dot() implements Mark {}

  interface Card {
    record Paid(long n) implements Mark {}
  }

  interface Cash {
    record Paid(long n) implements Mark {}
  }

  record Money(long cents, Optional<String> note) {
    Money(double euros) {
      this(Math.round(euros * 100), Optional.empty());
    }
  }

  record Score(String name, long points) implements Map.Entry<String, Long> {
    @Override
    public String getKey() {
      return name;
    }

    @Override
    public Long getValue() {
      return points;
    }

    @Override
    public Long setValue(Long value) {
      throw new UnsupportedOperationException();
    }
  }

  record Sample(
      long id,
      byte small,
      float ratio,
      double size,
      char letter,
      byte[] bytes,
      char[] letters,
      double[] series,
      Map<Byte, Float> shares,
      Map<String, Long> counts,
      List<UUID> ids,
      Colour colour,
      Money price,
      Score score,
      OptionalLong limit,
      Optional<Mark> mark,
      Optional<Optional<String>> twice) {}

  record Slot(long id, List<String> tags) {}

  record Marks() {}

  @Override
  public void define(Rules rules) {
    rules.bag(Sample.class, rules.hashed(Long.class), Sample::id);
    rules.bag(Slot.class, rules.ranged(10), Slot::id);
    rules.query(Marks.class, (_, _) -> List.of(new Dot(), new Cash.Paid(1)));
  }
}
