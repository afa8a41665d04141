package blackboard.sim;

import blackboard.check.Feature;
import java.util.Locale;
import java.util.Set;

/** In how many seeds each two features were used in one space, by the kind of space. */
final class FeaturePairs {
  static final String PREFIX = "pair: ";

  private FeaturePairs() {}

  static void count(Coverage coverage, Set<Feature> reached, boolean inRuns) {
    for (Feature one : reached) {
      reached.forEach(other -> coverage.count(name(one, other, inRuns)));
    }
  }

  static String name(Feature one, Feature other, boolean inRuns) {
    return PREFIX + one + " " + other + " " + inRuns;
  }

  static String table(Coverage totals) {
    Feature[] all = Feature.values();
    StringBuilder text =
        new StringBuilder(
            "seeds with both features in one space: free-running below the diagonal, in runs above\n");
    text.append(" ".repeat(16));
    for (int column = 0; column < all.length; column++) {
      text.append("%7d".formatted(column + 1));
    }
    for (int row = 0; row < all.length; row++) {
      String label = all[row].name().toLowerCase(Locale.ROOT).replace('_', ' ');
      text.append("\n%2d %-13s".formatted(row + 1, label));
      for (int column = 0; column < all.length; column++) {
        long seeds = totals.of(name(all[row], all[column], column > row));
        text.append("%7s".formatted(row == column ? "-" : seeds));
      }
    }
    return text.append('\n').toString();
  }
}
