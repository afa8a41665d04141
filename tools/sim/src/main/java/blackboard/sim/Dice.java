package blackboard.sim;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded source of chance, with the draws that the simulator needs. */
final class Dice implements RandomGenerator {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  void skip(int draws) {
    for (int i = 0; i < draws; i++) {
      var _ = nextLong();
    }
  }

  Dice fork() {
    return new Dice(nextLong());
  }

  boolean chance(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  /** A number between two positive ones, with each order of magnitude equally likely. */
  long spread(long least, long most) {
    return Math.round(least * StrictMath.pow((double) most / least, nextDouble()));
  }

  /** Zero half of the time, so that one kind of fault does not always mask another. */
  double rate(double most) {
    return nextBoolean() ? 0 : most / spread(1, 30);
  }

  <T> T pick(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }
}
