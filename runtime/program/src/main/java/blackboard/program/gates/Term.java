package blackboard.program.gates;

import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** What {@link TestReader} knows of a value in a test's code. */
sealed interface Term {
  /** The sources of a {@link Known}, besides the inputs, which count from 0. */
  int CONSTANT = -2;

  int TRIGGER = -1;

  Term UNKNOWN = new Unknown();

  record Unknown() implements Term {}

  /** A value that can be worked out from one source alone: the trigger, or an input's tuple. */
  record Known(int source, UnaryOperator<Object> value) implements Term {
    static Known constant(Object value) {
      return new Known(CONSTANT, _ -> value);
    }
  }

  /** The {@code Slot} of an input. */
  record SlotOf(int input) implements Term {}

  /** The sign of {@code left - right}. */
  record Sign(Term left, Term right) implements Term {}

  /** The truth of a fact. */
  record Truth(Fact fact) implements Term {}

  /** Something that holds whenever a test passes. */
  sealed interface Fact {}

  record Exists(int input) implements Fact {}

  record Equal(Term left, Term right) implements Fact {}

  /** {@code low <= high}, or {@code low < high} if strict. */
  record Below(Term low, Term high, boolean strict) implements Fact {}

  static Term map(Term term, UnaryOperator<Object> next) {
    return term instanceof Known(int source, UnaryOperator<Object> value)
        ? new Known(source, tuple -> next.apply(value.apply(tuple)))
        : UNKNOWN;
  }

  static Term combine(Term left, Term right, BinaryOperator<Object> both) {
    return left instanceof Known a
            && right instanceof Known b
            && (a.source == b.source || a.source == CONSTANT || b.source == CONSTANT)
        ? new Known(
            Math.max(a.source, b.source),
            tuple -> both.apply(a.value.apply(tuple), b.value.apply(tuple)))
        : UNKNOWN;
  }
}
