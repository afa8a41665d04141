package meridian.command;

import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.service.SentAt;

/**
 * A topic's reader's wall clock, which gives a time only while it agrees with the service's. By a
 * slow one, good rows would lie in the future. A fast one's date would hold up every successor.
 */
final class CheckedClock {
  private static final long JUMP_MILLIS = 1000;

  private final LongSupplier wallMillis;
  private final LongSupplier steadyMillis;
  private final Supplier<OptionalLong> serviceMillis;
  private final Consumer<String> pause;

  /** How far the wall clock was ahead of the steady one when it was last found right. */
  private OptionalLong checkedLead = OptionalLong.empty();

  /**
   * @param serviceMillis asks the service, which does not tell if it is of 0.5.0
   */
  CheckedClock(
      LongSupplier wallMillis,
      LongSupplier steadyMillis,
      Supplier<OptionalLong> serviceMillis,
      Consumer<String> pause) {
    this.wallMillis = wallMillis;
    this.steadyMillis = steadyMillis;
    this.serviceMillis = serviceMillis;
    this.pause = pause;
  }

  /** It asks the service only at first, and when the wall clock has been set. */
  long awaitRightMillis() {
    while (true) {
      long before = wallMillis.getAsLong();
      long lead = before - steadyMillis.getAsLong();
      if (checkedLead.stream().anyMatch(it -> Math.abs(lead - it) < JUMP_MILLIS)) return before;
      long theirs = serviceMillis.get().orElse(before);
      long apart = Math.max(before - theirs, theirs - wallMillis.getAsLong());
      if (apart <= SentAt.MOST_AHEAD_MILLIS) {
        checkedLead = OptionalLong.of(lead);
      } else {
        pause.accept(
            "this clock is about %d s %s the service's; check both clocks"
                .formatted(Math.round(apart / 1000.0), before > theirs ? "ahead of" : "behind"));
      }
    }
  }
}
