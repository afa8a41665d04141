package meridian.generate;

/** A random order of any count of numbers, which takes no memory: a Feistel network. */
final class Shuffle {
  private static final int ROUNDS = 4;

  private final int count;
  private final long seed;
  private final int halfBits;

  Shuffle(int count, long seed) {
    this.count = count;
    this.seed = seed;
    halfBits = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(count), 2);
  }

  int of(int number) {
    return walk(number, 0, 1);
  }

  int inverseOf(int number) {
    return walk(number, ROUNDS - 1, -1);
  }

  /** The network orders a power of four, so a result beyond the count goes through it again. */
  private int walk(int number, int firstRound, int step) {
    long mask = (1L << halfBits) - 1;
    long value = number;
    do {
      long[] halves = {value & mask, value >>> halfBits};
      for (int round = firstRound; round >= 0 && round < ROUNDS; round += step) {
        halves[round % 2] ^= Dice.seed(seed + round, halves[1 - round % 2]) & mask;
      }
      value = halves[1] << halfBits | halves[0];
    } while (value >= count);
    return (int) value;
  }
}
