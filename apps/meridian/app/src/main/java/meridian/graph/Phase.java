package meridian.graph;

/**
 * Where a car is in its trip, as an open network with destination-only roads around it sees that.
 * Later phases may do less. Networks lie behind one another in levels, so a car has a phase at each
 * level. These are packed into an int, which is less where the first phase that differs is earlier.
 */
@SuppressWarnings("EnumOrdinal") // Stored labels hold the ordinals.
public enum Phase {
  /** The car is in no network's area at this level. */
  NONE,

  /** It is not on the network yet, and may pass zones to get there. */
  LEAVING,

  /** It has been on the network, and on open roads since. */
  THROUGH,

  /** It has gone from the network into a zone, and may not return. */
  ARRIVING;

  /** The main network, that of a separate part of the map, and three more behind either. */
  public static final int LEVELS = 5;

  /** The phases of a car on the main network, and of any car on a map without zones. */
  public static final int PLAIN = THROUGH.putIn(0, 0);

  private static final Phase[] ALL = values();

  public static Phase at(int level, int phases) {
    return ALL[(phases >> shift(level)) & 3];
  }

  public int putIn(int phases, int level) {
    return (phases & ~(3 << shift(level))) | (ordinal() << shift(level));
  }

  private static int shift(int level) {
    return 2 * (LEVELS - 1 - level);
  }
}
