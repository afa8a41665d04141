package blackboard.core.limits;

/**
 * A term's high bits are its <i>era</i>. A group that may have lost commits goes on in the next
 * one, so each later leader can tell from its term alone that its state may have gone back.
 */
public final class Eras {
  private static final int TERM_BITS = 20;

  private Eras() {}

  public static long of(long term) {
    return term >> TERM_BITS;
  }

  /** The first term, or placement's epoch, of a term's era. */
  public static long startOf(long term) {
    return of(term) << TERM_BITS;
  }

  /**
   * Whether one term or epoch is of an earlier era than another. An epoch of -1 is of the first.
   */
  public static boolean precedes(long one, long other) {
    return of(Math.max(0, one)) < of(other);
  }

  public static long firstTermAfter(long term) {
    return (of(term) + 1) << TERM_BITS;
  }
}
