package blackboard.program.gates;

import blackboard.program.bytecode.LambdaSite;
import blackboard.program.gates.Term.Fact;
import blackboard.program.gates.Term.Known;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The {@link Gate} of each input of a rule. Its tests are read when one is first asked for. */
public final class Gates {
  /** A call of {@code when}, after so many inputs. */
  public record Guard(LambdaSite site, int inputCount) {}

  /** What a rule's tests see of one input. */
  public enum Kind {
    TUPLE,
    EXISTING_ROW,
    SLOT,
    SEVERAL
  }

  /** An input, and where the program wrote its own test, if it has one. */
  public record Input(Kind kind, Optional<LambdaSite> suits) {}

  private record Sides(UnaryOperator<Object> trigger, UnaryOperator<Object> tuple) {}

  private final List<Input> inputs;
  private final List<Guard> guards;
  private volatile @Nullable List<Optional<Gate>> gates;

  public Gates(List<Input> inputs, List<Guard> guards) {
    this.inputs = List.copyOf(inputs);
    this.guards = List.copyOf(guards);
  }

  public Optional<Gate> of(int input) {
    List<Optional<Gate>> known = gates;
    return (known == null ? read() : known).get(input);
  }

  private synchronized List<Optional<Gate>> read() {
    if (gates == null) {
      List<Fact> facts = facts();
      var found = new ArrayList<Optional<Gate>>();
      for (int input = 0; input < inputs.size(); input++) {
        found.add(gate(input, facts));
      }
      gates = found;
    }
    return gates;
  }

  private List<Fact> facts() {
    var facts = new ArrayList<Fact>();
    var arguments = new ArrayList<Term>(List.of(new Known(Term.TRIGGER, tuple -> tuple)));
    for (int i = 0; i < inputs.size(); i++) {
      arguments.add(
          switch (inputs.get(i).kind()) {
            case TUPLE -> new Known(i, tuple -> tuple);
            case EXISTING_ROW, SLOT -> new Term.SlotOf(i);
            case SEVERAL -> Term.UNKNOWN;
          });
      Optional<LambdaSite> suits = inputs.get(i).suits();
      if (suits.isPresent()) {
        facts.addAll(
            TestReader.read(suits.get(), List.of(arguments.getFirst(), arguments.getLast())));
      }
    }
    for (Guard guard : guards) {
      facts.addAll(TestReader.read(guard.site, arguments.subList(0, 1 + guard.inputCount)));
    }
    return facts;
  }

  /** Equalities with the trigger narrow the most, and tests of the tuple alone the least. */
  private Optional<Gate> gate(int input, List<Fact> facts) {
    Kind kind = inputs.get(input).kind();
    boolean needsTuple = kind != Kind.SLOT || facts.contains(new Term.Exists(input));
    for (int source : List.of(Term.TRIGGER, Term.CONSTANT)) {
      var equal = new ArrayList<Sides>();
      var ordered = new ArrayList<Gate>();
      for (Fact fact : facts) {
        if (fact instanceof Term.Equal(Term left, Term right)) {
          sides(left, source, right, input).ifPresent(equal::add);
          sides(right, source, left, input).ifPresent(equal::add);
        } else if (fact instanceof Term.Below(Term low, Term high, boolean strict)) {
          sides(low, source, high, input)
              .ifPresent(it -> ordered.add(threshold(it, 0, strict, needsTuple)));
          sides(high, source, low, input)
              .ifPresent(it -> ordered.add(threshold(it, -1, strict, needsTuple)));
        }
      }
      if (!equal.isEmpty()) {
        return Optional.of(
            new Gate(
                true,
                needsTuple,
                hash(equal.stream().map(Sides::trigger).toList()),
                hash(equal.stream().map(Sides::tuple).toList())));
      }
      if (!ordered.isEmpty()) {
        return Optional.of(ordered.getFirst());
      }
    }
    return kind == Kind.TUPLE ? Optional.of(Gate.ANY_TUPLE) : Optional.empty();
  }

  private static Optional<Sides> sides(Term one, int source, Term other, int input) {
    return one instanceof Known trigger
            && trigger.source() == source
            && other instanceof Known tuple
            && tuple.source() == input
        ? Optional.of(new Sides(trigger.value(), tuple.value()))
        : Optional.empty();
  }

  /** A mask of all ones turns the order of the numbers round. */
  private static Gate threshold(Sides sides, long mask, boolean strict, boolean needsTuple) {
    return new Gate(
        false,
        needsTuple,
        trigger -> {
          long wanted = number(sides.trigger.apply(trigger)) ^ mask;
          return strict && wanted < Long.MAX_VALUE ? wanted + 1 : wanted;
        },
        tuple -> number(sides.tuple.apply(tuple)) ^ mask);
  }

  private static ToLongFunction<Object> hash(List<UnaryOperator<Object>> parts) {
    return tuple -> {
      long hash = 0;
      for (UnaryOperator<Object> part : parts) {
        hash = hash * 0x9E3779B97F4A7C15L + hash(part.apply(tuple));
      }
      return hash;
    };
  }

  /** A program's own class may define equality without a hash to match, so it gets none. */
  private static long hash(Object value) {
    return switch (value) {
      case Enum<?> constant -> constant.name().hashCode();
      case String _, UUID _ -> value.hashCode();
      case Long _, Integer _, Short _, Byte _, Character _, Boolean _, Double _ -> number(value);
      default -> 0;
    };
  }

  /** A number in the order of the value among those of its type. */
  static long number(Object value) {
    return switch (value) {
      case Long _, Integer _, Short _, Byte _ -> ((Number) value).longValue();
      case Character character -> character;
      case Boolean truth -> truth ? 1 : 0;
      case Double real when !real.isNaN() -> {
        long bits = Double.doubleToLongBits(real + 0.0);
        yield bits < 0 ? bits ^ Long.MAX_VALUE : bits;
      }
      default -> throw new IllegalArgumentException(value + " has no place in an order");
    };
  }
}
