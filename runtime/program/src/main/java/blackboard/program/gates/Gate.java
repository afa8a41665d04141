package blackboard.program.gates;

import java.util.function.ToLongFunction;

/**
 * A comparison that must hold between a trigger and the tuple of one input, or the rule's tests
 * cannot pass. Each side is a number that can be worked out alone, so waiting triggers and tuples
 * can be sorted by it. Both functions run user code, and throw for a value that has no number.
 *
 * @param isExact whether the numbers must be equal; if not, the tuple's must be at least as high
 * @param needsTuple whether the tests fail, and do not throw, while the input has no tuple
 */
public record Gate(
    boolean isExact,
    boolean needsTuple,
    ToLongFunction<Object> wanted,
    ToLongFunction<Object> offered) {

  /** For an input of which nothing is known but that it must be there. */
  public static final Gate ANY_TUPLE = new Gate(false, true, _ -> 0, _ -> 0);

  public boolean isShut(long wantedNumber, long offeredNumber) {
    return isExact ? wantedNumber != offeredNumber : wantedNumber > offeredNumber;
  }

  /** Runs user code. If that throws, the gate counts as open. */
  public boolean isShutBetween(Object trigger, Object tuple) {
    try {
      return isShut(wanted.applyAsLong(trigger), offered.applyAsLong(tuple));
    } catch (RuntimeException _) {
      return false;
    }
  }
}
