package meridian.graph;

/**
 * What a label from 0.4.0 says of a car, at each of five levels of networks. The car is in no
 * network's area at phase 0. It is leaving at 1, through traffic at 2 and arriving at 3.
 */
public final class OldPhases {
  public static final int LEVELS = 5;

  private static final int THROUGH = 2;
  private static final int ARRIVING = 3;

  /** A label without phases stands for a car on the main network, and in no other. */
  private static final int PLAIN = THROUGH << (2 * (LEVELS - 1));

  private OldPhases() {}

  public static int of(long label) {
    return Copy.has(label, Copy.PHASED) ? (int) Copy.number(label) : PLAIN;
  }

  public static int at(int phases, int level) {
    return (phases >> (2 * (LEVELS - 1 - level))) & 3;
  }

  /** Whether the edge between two labels takes through traffic off the main network. */
  public static boolean entersZone(long tail, long head) {
    return at(of(tail), 0) == THROUGH && at(of(head), 0) == ARRIVING;
  }
}
