package meridian.generate;

import java.util.SplittableRandom;

/** Seeded random choices. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** A seed of its own for each part of a whole. */
  static long seed(long whole, long part) {
    return new SplittableRandom(new SplittableRandom(whole).nextLong() + part).nextLong();
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  double between(double least, double most) {
    return least + random.nextDouble() * (most - least);
  }

  double gaussian() {
    return random.nextGaussian();
  }

  /** A rank below {@code count}, the first ranks likeliest: Zipf's law with exponent 3/4. */
  int rank(int count) {
    double root = between(1, Math.sqrt(Math.sqrt(count + 1)));
    return Math.min(count, (int) (root * root * root * root)) - 1;
  }

  void shuffle(int[] values, int count) {
    for (int i = count - 1; i > 0; i--) {
      int other = below(i + 1);
      int held = values[i];
      values[i] = values[other];
      values[other] = held;
    }
  }
}
