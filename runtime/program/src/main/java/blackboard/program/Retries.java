package blackboard.program;

import java.time.Duration;

/**
 * How often a bag's tuples may be leased, and how long they rest between leases.
 *
 * @param rule the name of the rule that takes a tuple after its last attempt
 */
public record Retries(int attempts, long firstPauseMillis, String rule) {
  static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  /** The pause after so many failed attempts. None follows the last. */
  public long pauseMillis(int failed) {
    return failed >= attempts
        ? 0
        : Math.min(
            LONGEST_PAUSE.toMillis(), firstPauseMillis << Math.min(failed - 1, Integer.SIZE));
  }
}
