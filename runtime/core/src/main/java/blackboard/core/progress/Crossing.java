package blackboard.core.progress;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What some partitions of one tier report of the chunks between tiers.
 *
 * @param unsettled the part of their whole balance that these chunks make up
 * @param received the sum of those that they hold for the run that they are about to begin
 * @param sent for each tier, the sum of those that they have sent it in the present run; may be
 *     shorter than the tiers are many
 * @param wantsJoint whether the program wants all tiers to work through the next run together
 */
public record Crossing(
    Balance unsettled, Balance received, List<Balance> sent, boolean wantsJoint) {
  public static final Crossing NONE = new Crossing(Balance.ZERO, Balance.ZERO, List.of(), false);

  Crossing plus(Crossing other) {
    return other.equals(NONE)
        ? this
        : new Crossing(
            unsettled.plus(other.unsettled),
            received.plus(other.received),
            add(sent, other.sent),
            wantsJoint || other.wantsJoint);
  }

  /** One tier's sum in a list for all tiers. */
  static Balance of(int tier, List<Balance> sums) {
    return tier < sums.size() ? sums.get(tier) : Balance.ZERO;
  }

  static List<Balance> add(List<Balance> these, List<Balance> those) {
    return IntStream.range(0, Math.max(these.size(), those.size()))
        .mapToObj(tier -> of(tier, these).plus(of(tier, those)))
        .toList();
  }

  /** A list of sums with one more chunk for a tier. */
  public static List<Balance> add(List<Balance> sums, int tier, Balance chunk) {
    return IntStream.range(0, Math.max(sums.size(), tier + 1))
        .mapToObj(each -> each == tier ? of(each, sums).plus(chunk) : of(each, sums))
        .toList();
  }
}
