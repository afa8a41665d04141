package blackboard.core.host;

import blackboard.core.mesh.Vitals;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/**
 * A way in which a node can be slower than another. Each has a margin, below which no node is worth
 * relieving, and a factor. The more a figure depends on the node's own work, the larger its factor:
 * that part would move with the leads.
 */
@SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
enum Gauge {
  /** How many percent longer its work takes for stolen time. */
  STOLEN(15, 1.5, it -> 100 * it.stolenPercent() / Math.max(1, 100 - it.stolenPercent())),

  /** The same for waits for a core. Whichever node has the most to do waits somewhat longer. */
  WAITS(100, 3, it -> it.stretchPercent() - 100),

  LINKS(20, 2, Vitals::roundTripMillis),
  DISK(50, 4, Vitals::syncMillis);

  /** On two cores, a node's threads wait this much for each other at a quarter of full load. */
  private static final int USUAL_STRETCH_PERCENT = 200;

  private final int margin;
  private final double factor;
  private final ToIntFunction<Vitals> figure;

  Gauge(int margin, double factor, ToIntFunction<Vitals> figure) {
    this.margin = margin;
    this.factor = factor;
    this.figure = figure;
  }

  /** Whether a node's own work could explain this figure. */
  boolean followsLoad() {
    return this == WAITS || this == LINKS;
  }

  /**
   * How far a node has gone from another's figure to the limit that this sets: 0 if they are alike,
   * and 1 or more if it is out of line.
   */
  double lag(Vitals own, Vitals other) {
    // Threads that wait for a core take the readings, and their waits are in the times.
    int stretchPercent =
        switch (this) {
          case WAITS -> 0;
          case STOLEN -> other.stretchPercent();
          case LINKS, DISK -> Math.max(own.stretchPercent(), other.stretchPercent());
        };
    double starvation = Math.max(1, stretchPercent / (double) USUAL_STRETCH_PERCENT);
    int theirs = figure.applyAsInt(other);
    return (figure.applyAsInt(own) - theirs) / (margin * starvation + (factor - 1) * theirs);
  }

  /** The largest lag on any gauge. */
  static double worstLag(Vitals own, Vitals other) {
    return Arrays.stream(values()).mapToDouble(it -> it.lag(own, other)).max().orElseThrow();
  }
}
