package blackboard.web;

import java.util.Arrays;

/**
 * How many threads a {@link ThreadAssignment} keeps at work. It adds them at once, and rests them
 * slowly.
 */
final class Staffing {
  /** The share of its time that a thread is to be busy, at most, on average. */
  private static final double AIM = 0.7;

  private static final double OVERWORKED = 0.95;

  /** Below so many cores there is nothing to save, and a load that begins needs every thread. */
  private static final double LEAST_CORES = 0.25;

  private static final int QUICK_LOOK_MILLIS = 25;
  private static final int STEADY_MILLIS = 500;

  private final int most;
  private int count;
  private int steadyMillis;
  private double coreMillis;

  Staffing(int most) {
    this.most = most;
    this.count = most;
  }

  int millisToNextLook() {
    return count == most ? STEADY_MILLIS : QUICK_LOOK_MILLIS;
  }

  /** Takes the share of the time since the last look that each thread was busy. */
  int after(double[] busy) {
    double cores = Arrays.stream(busy).sum();
    steadyMillis += millisToNextLook();
    coreMillis += cores * millisToNextLook();
    if (Arrays.stream(busy).anyMatch(share -> share > OVERWORKED)) {
      change(cores > OVERWORKED * count ? 2 * count : count + 1);
    } else if (steadyMillis >= STEADY_MILLIS) {
      double mean = coreMillis / steadyMillis;
      int needed = (int) Math.ceil(mean / AIM);
      change(mean < LEAST_CORES ? most : Math.max(needed, count - Math.ceilDiv(count, 8)));
    }
    return count;
  }

  private void change(int wanted) {
    count = Math.min(most, wanted);
    steadyMillis = 0;
    coreMillis = 0;
  }
}
