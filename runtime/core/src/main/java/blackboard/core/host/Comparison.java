package blackboard.core.host;

import blackboard.core.mesh.Links;
import blackboard.core.mesh.Vitals;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/**
 * One checkup's figures of this node, beside its partners'.
 *
 * @param isBusy whether its own work would explain slow links and a slow processor
 */
record Comparison(Vitals own, boolean isBusy, List<Links.Partner> partners) {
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

  /** A link is as bad from either end, but only a slow node has mostly bad ones. */
  private static int ofBetterHalf(
      List<Links.Partner> partners, ToIntFunction<Links.Partner> figure) {
    int[] figures =
        partners.stream().filter(Links.Partner::isWellTimed).mapToInt(figure).sorted().toArray();
    return figures.length == 0 ? 0 : figures[(figures.length - 1) / 2];
  }

  /** How a node is out of line, with words for a user. */
  record Symptom(Gauge gauge, String words) {}

  Optional<Symptom> symptom() {
    return lagging(1).map(gauge -> new Symptom(gauge, describe(gauge)));
  }

  boolean isHalfwayToASymptom() {
    return lagging(0.5).isPresent();
  }

  /** A node that has heard no partner has only its own figure to go by. */
  int usualStretchPercent() {
    return partners.isEmpty() ? own.stretchPercent() : usual(Vitals::stretchPercent);
  }

  private Optional<Gauge> lagging(double leastLag) {
    if (partners.isEmpty()) {
      return Optional.empty();
    }
    // With one partner, nothing tells which end of their link is the slow one.
    boolean isExcused = isBusy || partners.size() < 2;
    Vitals usual = usual();
    return Arrays.stream(Gauge.values())
        .filter(gauge -> !(isExcused && gauge.followsLoad()) && gauge.lag(own, usual) >= leastLag)
        .findFirst();
  }

  private String describe(Gauge gauge) {
    Vitals usual = usual();
    return switch (gauge) {
      case STOLEN ->
          "its processor is taken away %d%% of the time, and its partners' %d%%"
              .formatted(own.stolenPercent(), usual.stolenPercent());
      case WAITS ->
          "it waits for a processor %d%% of the time, and its partners %d%%"
              .formatted(waitingPercent(own), waitingPercent(usual));
      case LINKS ->
          2 * ofBetterHalf(partners, Links.Partner::roundTripMillis) < own.roundTripMillis()
              ? "most of its links lose packets, far more than its partners' do"
              : "its round trips take %d ms, and its partners' %d"
                  .formatted(own.roundTripMillis(), usual.roundTripMillis());
      case DISK ->
          "its disk takes %d ms to sync, and its partners' %d"
              .formatted(own.syncMillis(), usual.syncMillis());
    };
  }

  private static int waitingPercent(Vitals vitals) {
    return 100 - 10_000 / Math.max(100, vitals.stretchPercent());
  }

  /** The partners' upper medians: of two partners, it must be slower than both. */
  private Vitals usual() {
    return new Vitals(
        usual(Vitals::roundTripMillis),
        usual(Vitals::syncMillis),
        usual(Vitals::stretchPercent),
        false,
        false,
        usual(Vitals::stolenPercent),
        0,
        0);
  }

  private int usual(ToIntFunction<Vitals> figure) {
    return partners.stream()
        .map(Links.Partner::vitals)
        .mapToInt(figure)
        .sorted()
        .toArray()[partners.size() / 2];
  }
}
