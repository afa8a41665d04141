package blackboard.core.verbs;

/**
 * What a lease's stored token says of its place in the order at its key. A token is random, and a
 * mark replaces its high bits, so 0.5.0 reads a marked lease as any other.
 */
enum LeaseMark {
  /** It was granted while its bag was not leased in order, so no order binds it. */
  UNORDERED(0x5_1ea5),

  /** An older tuple at its key has failed meanwhile, so its worker may never have tried it. */
  BEHIND_FAILURE(0x6_1ea5);

  private static final int KEPT_BITS = 44;

  private final long highBits;

  LeaseMark(long highBits) {
    this.highBits = highBits;
  }

  long on(long token) {
    return (highBits << KEPT_BITS) | (token & ((1L << KEPT_BITS) - 1));
  }

  boolean isOn(long token) {
    return token == on(token);
  }
}
