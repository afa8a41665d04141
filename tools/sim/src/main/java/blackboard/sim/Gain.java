package blackboard.sim;

import blackboard.wire.space.PartitionTable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a {@link RandomProgram}'s space gains tiers in place.
 *
 * @param revision the first that declares them; earlier ones know nothing of tiers
 * @param staysJoint whether a {@link Joined} row is there from before the gain to the end, so that
 *     tasks emit to any tier without asking; otherwise clients write and remove it all the time
 */
record Gain(int revision, List<Integer> shares, boolean staysJoint) {
  /** Keeps runs joint. Key 0 lies in the first partition, whether hashed or in a range. */
  record Joined(long key, long value) {}

  static Gain draw(Dice dice, int revisions) {
    return new Gain(
        dice.nextInt(2, revisions + 1),
        IntStream.range(0, dice.pick(List.of(2, 2, 3, 4)))
            .mapToObj(_ -> dice.nextInt(1, 4))
            .toList(),
        dice.chance(0.3));
  }

  PartitionTable table(int partitions) {
    return new PartitionTable(shares, partitions, true);
  }
}
