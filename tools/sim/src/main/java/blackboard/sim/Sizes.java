package blackboard.sim;

import blackboard.core.limits.Limits;
import blackboard.core.limits.Tuning;
import blackboard.core.log.Storage;
import blackboard.wire.FormatLevel;
import java.util.List;

/** The settings of all of one cluster's nodes. */
record Sizes(
    Storage.Options storage,
    Limits limits,
    Tuning tuning,
    long partitionQueueBytes,
    long oldVersionBytes,
    long heapBytes,
    FormatLevel firstLevel) {
  private static final long HOUR_MILLIS = 3_600_000;

  /** Whether a node that holds nothing may be forgotten within a simulation. */
  boolean forgetsNodes() {
    return tuning.forgetAfterMillis() < HOUR_MILLIS;
  }

  Sizes startingAt(FormatLevel level) {
    return new Sizes(
        storage, limits, tuning, partitionQueueBytes, oldVersionBytes, heapBytes, level);
  }

  /** Mostly so tiny that checkpoints, images for followers and pushing back are everyday events. */
  static Sizes draw(Dice dice) {
    int segmentBytes = (int) dice.spread(2 << 10, 64 << 10);
    int beatMillis = dice.pick(List.of(50, 50, 100, 200));
    return new Sizes(
        new Storage.Options(
            segmentBytes,
            segmentBytes * dice.spread(3, 8),
            4L * segmentBytes,
            dice.spread(1 << 20, 64 << 20)),
        new Limits(
            beatMillis,
            beatMillis * dice.pick(List.of(2, 3)) / 2,
            dice.nextInt(3, 6),
            (int) dice.spread(256, 256 << 10),
            dice.spread(4 << 10, 4 << 20),
            dice.spread(512, 1 << 20)),
        new Tuning(
            dice.spread(200, 1000),
            dice.spread(1000, 30_000),
            dice.chance(0.3) ? dice.spread(2000, 10_000) : HOUR_MILLIS,
            1000,
            dice.nextInt(1, 4),
            dice.nextBoolean() ? 2 : 80),
        dice.spread(512, 1 << 20),
        dice.spread(256 << 10, 64 << 20),
        16 << 20,
        FormatLevel.NEWEST);
  }
}
