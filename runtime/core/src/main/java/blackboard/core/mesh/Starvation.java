package blackboard.core.mesh;

/**
 * How many times more slowly a node keeps its time, because it and its partners wait for cores. Its
 * beats, elections and checkups all follow this one factor. At their usual pace they would take
 * what little processor time there is, and mistake every wait for a death.
 */
final class Starvation {
  private static final int[] FACTORS = {1, 2, 5, 10, 20};

  /**
   * Each factor needs so many times as much stretch. A node that merely fills its own cores stays
   * below the first step.
   */
  private static final int STRETCH_PERCENT_PER_FACTOR = 300;

  /** A burst of work ends within one checkup. */
  private static final int CHECKUPS_TO_SLOW_DOWN = 2;

  /** The slower pace may be all that has relieved the cores, so it must clearly be too slow. */
  private static final int EASED_DIVISOR = 2;

  private int step;
  private int starvedCheckups;

  int factor() {
    return FACTORS[step];
  }

  /** Takes the stretch that one checkup found the node to share with its partners. */
  void note(int stretchPercent) {
    int wanted = stepFor(stretchPercent);
    starvedCheckups = wanted > step ? starvedCheckups + 1 : 0;
    if (starvedCheckups >= (step == 0 ? CHECKUPS_TO_SLOW_DOWN : 1)) {
      step = wanted;
      starvedCheckups = 0;
    } else {
      step = Math.min(step, stepFor((long) EASED_DIVISOR * stretchPercent));
    }
  }

  private static int stepFor(long stretchPercent) {
    int step = FACTORS.length - 1;
    while (step > 0 && stretchPercent < (long) FACTORS[step] * STRETCH_PERCENT_PER_FACTOR) {
      step--;
    }
    return step;
  }
}
