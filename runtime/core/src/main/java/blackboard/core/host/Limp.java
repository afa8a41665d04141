package blackboard.core.host;

import static blackboard.core.limits.HostTimings.CHECKUP_MILLIS;
import static blackboard.core.limits.HostTimings.LIMP_MILLIS;
import static blackboard.core.limits.HostTimings.LONGEST_RECOVERY_MILLIS;
import static blackboard.core.limits.HostTimings.RECOVERY_MILLIS;
import static blackboard.core.limits.HostTimings.STOLEN_LIMP_MILLIS;

import java.util.Optional;

/**
 * Turns checkups into a verdict that does not flap. A node may seem well only because it leads
 * nothing, so each relapse doubles the time for which it must seem so.
 */
final class Limp {
  /**
   * A node that is still half as far out of line recovers this many times more slowly, since one
   * that is near the limit crosses it by chance.
   */
  private static final int DOUBTFUL_FACTOR = 10;

  private Optional<String> ailment = Optional.empty();
  private boolean isForTheft;
  private long illMillis;
  private long wellMillis;
  private long sinceRecoveryMillis = 2L * LONGEST_RECOVERY_MILLIS;
  private int recoveryMillis;

  Optional<String> ailment() {
    return ailment;
  }

  /** Whether it limps, and its last lasting symptom was stolen time. */
  boolean isForTheft() {
    return isForTheft && ailment.isPresent();
  }

  boolean isWell() {
    return ailment.isEmpty() && illMillis == 0;
  }

  /**
   * Takes the outcome of one checkup.
   *
   * @param isDoubtful whether the node is halfway to a symptom
   */
  void note(Optional<Comparison.Symptom> symptom, boolean isDoubtful) {
    illMillis = symptom.isPresent() ? illMillis + CHECKUP_MILLIS : 0;
    sinceRecoveryMillis += CHECKUP_MILLIS;
    // No collection or burst passes for stolen time, and it comes and goes whoever leads.
    boolean isStolen = symptom.filter(it -> it.gauge() == Gauge.STOLEN).isPresent();
    if (illMillis >= (isStolen ? STOLEN_LIMP_MILLIS : LIMP_MILLIS)) {
      if (ailment.isEmpty()) {
        boolean relapse =
            sinceRecoveryMillis < (isStolen ? RECOVERY_MILLIS : 2L * LONGEST_RECOVERY_MILLIS);
        recoveryMillis =
            relapse ? Math.min(2 * recoveryMillis, LONGEST_RECOVERY_MILLIS) : RECOVERY_MILLIS;
      }
      ailment = symptom.map(Comparison.Symptom::words);
      isForTheft = isStolen;
      wellMillis = 0;
    } else if (ailment.isPresent() && symptom.isEmpty()) {
      wellMillis += isDoubtful ? CHECKUP_MILLIS / DOUBTFUL_FACTOR : CHECKUP_MILLIS;
      if (wellMillis >= recoveryMillis) {
        ailment = Optional.empty();
        sinceRecoveryMillis = 0;
      }
    }
  }
}
