package blackboard.program;

import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Finds a left-out field that a rule's {@code at} reads as a time, so that its default of 0 means
 * 1970. It tries the rule with other values of each field.
 */
final class UnsetTimes {
  private UnsetTimes() {}

  /** The field for whose lack alone a rule could fire at once on an encoded trigger. */
  static Optional<String> fieldFor(RuleDef rule, AddedFields fields, byte[] tuple) {
    if (fields.isWhole(tuple) || !rule.readsAsEpoch(tuple)) return Optional.empty();
    return fields
        .leftOut(tuple)
        .filter(place -> fields.variations(place, tuple).anyMatch(it -> isTime(rule, it)))
        .mapToObj(fields::nameAt)
        .findFirst()
        .filter(_ -> !isGivenAs1970(rule, fields, tuple) && MadeUpInputs.canPass(rule, tuple));
  }

  /** A writer that gives such a date means "now", and what it leaves out is only a delay. */
  private static boolean isGivenAs1970(RuleDef rule, AddedFields fields, byte[] tuple) {
    return fields
        .givenDates(tuple)
        .anyMatch(place -> fields.variations(place, tuple).anyMatch(it -> isTime(rule, it)));
  }

  /**
   * Whether the instant grows with a field, from 1970 to our days. If it leaps there at 1, the rule
   * treats the default as a case of its own.
   */
  private static boolean isTime(RuleDef rule, LongFunction<byte[]> withValue) {
    return !isLate(rule, withValue.apply(1))
        && IntStream.iterate(2, bits -> bits < Long.SIZE, bits -> bits + 4)
            .anyMatch(bits -> isLate(rule, withValue.apply(1L << bits)));
  }

  private static boolean isLate(RuleDef rule, byte[] tuple) {
    ToLongFunction<Object> at = rule.epochMillis();
    return at != null
        && rule.trigger().tryOn(tuple, at::applyAsLong).orElse(0L) > RuleDef.NEAR_EPOCH_MILLIS;
  }
}
