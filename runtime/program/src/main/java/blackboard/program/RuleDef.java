package blackboard.program;

import blackboard.api.Out;
import blackboard.program.gates.Gates;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One rule of a program.
 *
 * @param index its place in {@link Schema#rules}, which may differ in another revision
 * @param guard a test of the trigger alone
 * @param waitMillis how long a trigger must have waited
 * @param epochMillis the instant that a trigger waits for, by the wall clock
 * @param inputGuard a test of the trigger and the inputs
 */
public record RuleDef(
    int index,
    String name,
    TupleType trigger,
    @Nullable Predicate<Object> guard,
    @Nullable ToLongFunction<Object> priority,
    @Nullable ToIntFunction<Object> stage,
    @Nullable ToLongFunction<Object> waitMillis,
    @Nullable ToLongFunction<Object> epochMillis,
    List<InputDef> inputs,
    @Nullable Guard inputGuard,
    Gates gates,
    Body body) {
  /** An added instant reads as the epoch, and a rule may add some time to that. */
  public static final long NEAR_EPOCH_MILLIS = Duration.ofDays(3650).toMillis();

  /** Whether and when its task runs depends on what the trigger holds. */
  public boolean looksAtTrigger() {
    return guard != null || priority != null || stage != null || isTimed() || leastDeliveries() > 0;
  }

  /**
   * How many leases of a trigger must have failed. It is 0 unless this rule ends {@link Retries}.
   */
  public int leastDeliveries() {
    Retries retries = trigger.retries();
    return retries != null && retries.rule().equals(name) ? retries.attempts() : 0;
  }

  /** Whether its tasks at a key go oldest first. A merged tuple has no one age. */
  public boolean keepsOrder() {
    return priority == null && trigger.merge() == null;
  }

  /** Whether it keeps that order with all others like it, however long it is held back. */
  public boolean keepsStrictOrder() {
    return trigger.keepsOrder() && keepsOrder() && !isTimed();
  }

  /** Whether it is the rule behind a bag's {@code expireAfter}. */
  public boolean isExpiry() {
    return trigger.expiryAge().isPresent() && name.equals(expiryName(trigger));
  }

  static String expiryName(TupleType type) {
    return "expire " + type.name();
  }

  public boolean isTimed() {
    return waitMillis != null || epochMillis != null;
  }

  /** The instant that an encoded trigger waits for, unless the rule leaves it alone or fails. */
  public Optional<Long> instantFor(byte[] encoded) {
    return trigger
        .tryOn(
            encoded,
            tuple ->
                Optional.ofNullable(epochMillis)
                    .filter(_ -> guard == null || guard.test(tuple))
                    .map(it -> it.applyAsLong(tuple)))
        .flatMap(it -> it);
  }

  /** Whether it would fire at once for an encoded trigger, as an unset field makes it. */
  public boolean readsAsEpoch(byte[] encoded) {
    return instantFor(encoded).filter(millis -> millis <= NEAR_EPOCH_MILLIS).isPresent();
  }

  /** Whether nothing in a trigger, or in other tuples, can keep its task from firing. */
  public boolean firesForEveryTrigger() {
    return guard == null && !isTimed() && !mayBlock() && leastDeliveries() == 0;
  }

  /** This as a program's only rule, which fires for no trigger but this encoded one. */
  RuleDef onlyFor(byte[] encoded) {
    Predicate<Object> isIt = tuple -> Arrays.equals(trigger.codec().encode(tuple), encoded);
    // Under another name, a rule that ends retries does not wait for leases to fail.
    return new RuleDef(
        0,
        leastDeliveries() > 0 ? name + " at once" : name,
        trigger,
        guard == null ? isIt : isIt.and(guard),
        priority,
        stage,
        waitMillis,
        epochMillis,
        inputs,
        inputGuard,
        gates,
        body);
  }

  public boolean mayBlock() {
    return inputGuard != null || inputs.stream().anyMatch(RuleDef::mayBeMissing);
  }

  private static boolean mayBeMissing(InputDef input) {
    return switch (input.kind()) {
      case TAKE, TAKE_ANY, READ, GATHER, EXISTING -> true;
      case ALL, SLOT, ROWS -> false;
    };
  }

  /** A test of a trigger and one argument for each input. */
  @FunctionalInterface
  public interface Guard {
    boolean test(Object trigger, Object[] args);
  }

  /** A rule's body, given one argument for each input. */
  @FunctionalInterface
  public interface Body {
    void run(Object trigger, Object[] args, Out out);
  }
}
