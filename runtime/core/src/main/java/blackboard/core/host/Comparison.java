package blackboard.core.host;

import blackboard.core.mesh.Links;
import blackboard.core.mesh.Vitals;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * One checkup's figures of this node, beside its partners'.
 *
 * @param isBusy whether its own work would explain slow links and a slow processor
 */
record Comparison(Vitals own, boolean isBusy, List<Links.Partner> partners) {
  // Below these, a node is not worth relieving, however much faster its partners are.
  private static final int LEAST_ROUND_TRIP_MILLIS = 20;
  private static final int LEAST_SYNC_MILLIS = 50;
  private static final int LEAST_STRETCH_PERCENT = 200;

  // How many times slower than its partners it must be.
  private static final double ROUND_TRIP_FACTOR = 2;
  private static final double SYNC_FACTOR = 4;
  private static final double STRETCH_FACTOR = 1.7;

  /**
   * Where all wait for a processor, whichever node has the most to do waits somewhat longer, and
   * would pass that on with its work. So the waits alone are compared too.
   */
  private static final int WAIT_FACTOR = 4;

  /**
   * Few lost packets leave most round trips alone, yet nearly every run waits for one. So each beat
   * that was lately lost counts as this much, and a loss of 2% reaches the limit.
   */
  private static final int MILLIS_PER_LOST_BEAT = 6;

  /** The figure for its links that a node tells its partners. */
  static int roundTripMillis(List<Links.Partner> partners) {
    return ofBetterHalf(
        partners, it -> it.roundTripMillis() + it.lostBeats() * MILLIS_PER_LOST_BEAT);
  }

  /**
   * Whether a node that limps too, or has yet to serve its time for that, would still commit far
   * sooner. This never holds both ways, so no lead goes back and forth.
   */
  static boolean limpsFarLess(Vitals other, Vitals own) {
    return other.limps()
        && other.stretchPercent() < LEAST_STRETCH_PERCENT
        && commitMillis(own) > LEAST_SYNC_MILLIS + SYNC_FACTOR * commitMillis(other);
  }

  private static int commitMillis(Vitals vitals) {
    return vitals.roundTripMillis() + vitals.syncMillis();
  }

  /** A link is as bad from either end, but only a slow node has mostly bad ones. */
  private static int ofBetterHalf(
      List<Links.Partner> partners, ToIntFunction<Links.Partner> figure) {
    return partners.stream()
        .mapToInt(figure)
        .sorted()
        .skip(Math.max(0, partners.size() - 1) / 2)
        .findFirst()
        .orElse(0);
  }

  /** How the node is out of line, if it is, in words for a user. */
  Optional<String> symptom() {
    return symptom(1);
  }

  boolean isHalfwayToASymptom() {
    return symptom(0.5).isPresent();
  }

  /** A figure counts once it has gone this share of the way from the usual one to its limit. */
  private Optional<String> symptom(double share) {
    if (partners.isEmpty()) {
      return Optional.empty();
    }
    // With one partner, nothing tells which end of their link is the slow one.
    return isBusy || partners.size() < 2
        ? disk(share)
        : processor(share).or(() -> links(share)).or(() -> disk(share));
  }

  private Optional<String> processor(double share) {
    int usual = usual(Vitals::stretchPercent);
    double limit =
        Math.max(
            LEAST_STRETCH_PERCENT,
            Math.max(STRETCH_FACTOR * usual, 100 + WAIT_FACTOR * (usual - 100.0)));
    return own.stretchPercent() < usual + share * (limit - usual)
        ? Optional.empty()
        : Optional.of(
            "it waits for a processor %d%% of the time, and its partners %d%%"
                .formatted(
                    100 - 10_000 / own.stretchPercent(), 100 - 10_000 / Math.max(100, usual)));
  }

  private Optional<String> links(double share) {
    int usual = usual(Vitals::roundTripMillis);
    double limit = LEAST_ROUND_TRIP_MILLIS + ROUND_TRIP_FACTOR * usual;
    if (own.roundTripMillis() < usual + share * (limit - usual)) {
      return Optional.empty();
    }
    return Optional.of(
        2 * ofBetterHalf(partners, Links.Partner::roundTripMillis) < own.roundTripMillis()
            ? "most of its links lose packets, far more than its partners' do"
            : "its round trips take %d ms, and its partners' %d"
                .formatted(own.roundTripMillis(), usual));
  }

  private Optional<String> disk(double share) {
    int usual = usual(Vitals::syncMillis);
    double limit = LEAST_SYNC_MILLIS + SYNC_FACTOR * usual;
    return own.syncMillis() < usual + share * (limit - usual)
        ? Optional.empty()
        : Optional.of(
            "its disk takes %d ms to sync, and its partners' %d"
                .formatted(own.syncMillis(), usual));
  }

  /** The upper median: of two partners, it must be slower than both. */
  private int usual(ToIntFunction<Vitals> figure) {
    return partners.stream()
        .map(Links.Partner::vitals)
        .mapToInt(figure)
        .sorted()
        .toArray()[partners.size() / 2];
  }
}
