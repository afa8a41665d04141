package meridian.graph;

import java.util.stream.IntStream;

/**
 * The labels of a {@link SplitMap}'s vertices. A node's own vertex has the node's id. A copy has a
 * negative label, which holds these flags and a number: that id, unless a flag says otherwise.
 */
public final class Copy {
  /** Trips from the node begin here. It is the first copy, and has every segment from the node. */
  public static final int START = 1;

  /** No connected network can be reached from here. */
  public static final int NO_WAY_OUT = 2;

  /** No connected network leads here. */
  public static final int NO_WAY_IN = 4;

  /** The edges that lead here are a ferry's. */
  public static final int BY_FERRY = 8;

  /** The car has driven from an open road into a zone, and takes no open road from this copy. */
  public static final int FROM_ZONE = 16;

  /** Only 0.4.0 or earlier sets this: no trip may end partway along the edges that lead here. */
  public static final int BY_DETOUR = 32;

  /** Added segments bring cars here, if not to the first copy. Any turn is open. */
  public static final int ENTRY = 64;

  /** The node can be reached, but not passed. */
  public static final int BARRIER = 128;

  /** Only 0.4.0 sets this: trips that start partway along these edges begin at their heads. */
  public static final int PARTWAY = 256;

  /** Only 0.4.0 sets this: the number holds the car's phase at each network around the node. */
  public static final int PHASED = 512;

  /** Only 0.4.0 sets this: no car comes here, and the number names a network around the node. */
  public static final int AREA = 1024;

  /** The number is the copy's {@link #network}, which is not the main one. */
  private static final int OFF_MAIN = 2048;

  public static final int NO_NETWORK = 0;

  /** The largest network. Without zones, all of a map counts as this one. */
  public static final int MAIN_NETWORK = 1;

  /** Stored labels have this many flags below the id, so the others lie above it. */
  private static final int LOW_FLAG_BITS = 8;

  private static final int LOW_FLAGS = (1 << LOW_FLAG_BITS) - 1;

  /** A map's ids are below 2 * 10^15. */
  private static final int ID_BITS = 51;

  private Copy() {}

  public static long label(long id, int flags, int network) {
    return network == MAIN_NETWORK ? label(id, flags) : label(network, flags | OFF_MAIN);
  }

  private static long label(long number, int flags) {
    return ~((number << LOW_FLAG_BITS) | bits(flags));
  }

  private static long bits(int flags) {
    return (flags & LOW_FLAGS) | ((long) (flags & ~LOW_FLAGS) << ID_BITS);
  }

  public static boolean isCopy(long label) {
    return label < 0;
  }

  /** The id of a vertex's node, among labels where each node's own vertex precedes its copies. */
  public static long id(long[] labels, int vertex) {
    int named = vertex;
    while (has(labels[named], OFF_MAIN | PHASED | AREA)) {
      named--;
    }
    return isCopy(labels[named]) ? number(labels[named]) : labels[named];
  }

  /**
   * The number of the network that a copy, or a node without copies, lies on. A network is a set of
   * open roads on which a car could drive from anywhere to anywhere when the map was loaded.
   */
  public static int network(long label) {
    return has(label, OFF_MAIN) ? (int) number(label) : MAIN_NETWORK;
  }

  /** The vertices where a car may be at a vertex's node: its copies, or else its own vertex. */
  public static IntStream places(long[] labels, int vertex) {
    int own = vertex;
    while (isCopy(labels[own])) {
      own--;
    }
    int last = own + countAfter(labels, own);
    return IntStream.rangeClosed(Math.min(own + 1, last), last);
  }

  /** How many copies follow a node's own vertex. */
  public static int countAfter(long[] labels, int own) {
    int last = own;
    while (last + 1 < labels.length && isCopy(labels[last + 1])) {
      last++;
    }
    return last - own;
  }

  /** What a copy's label holds besides its flags. */
  public static long number(long label) {
    return (~label >>> LOW_FLAG_BITS) & ((1L << ID_BITS) - 1);
  }

  public static boolean has(long label, int flag) {
    return isCopy(label) && (~label & bits(flag)) != 0;
  }

  /** True of exactly one of the vertices from which edges leave a node. */
  public static boolean isStart(long label) {
    return !isCopy(label) || has(label, START);
  }
}
