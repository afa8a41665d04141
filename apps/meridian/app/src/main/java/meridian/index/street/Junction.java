package meridian.index.street;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.Copy;
import meridian.graph.Street;
import meridian.rules.Names;
import meridian.rules.Streets;

/** The loaded segments that end at one node of a map. They are its arms, and count from 0. */
public final class Junction {
  public static final int NO_ARM = -1;

  private final Streets row;
  private final long[] labels;
  private final int own;
  private final int first;
  private final int count;
  private final boolean hasCopies;

  /** The index is that of the node, or of one of its copies, among the labels of the row's cell. */
  public Junction(Streets row, long[] labels, int index) {
    this.row = row;
    this.labels = labels;
    int own = index;
    while (Copy.isCopy(labels[own])) {
      own--;
    }
    this.own = own;
    first = row.firstArm()[own];
    count = row.firstArm()[own + 1] - first;
    hasCopies = own + 1 < labels.length && Copy.isCopy(labels[own + 1]);
  }

  /** If not, a car may take any arm that leads out, whichever it came by. */
  public boolean mayRestrictTurns() {
    return hasCopies;
  }

  public int armCount() {
    return count;
  }

  /** Whether it has more than two neighbours. */
  public boolean branches() {
    return count > 2 && neighbours().count() > 2;
  }

  /** Whether it has no neighbours but these, as most nodes along a road do not. */
  public boolean joinsOnly(long one, long other) {
    for (int arm = 0; arm < count; arm++) {
      if (neighbour(arm) != one && neighbour(arm) != other) {
        return false;
      }
    }
    return true;
  }

  /** Whether it is a turning circle, a turning loop or a mini-roundabout. */
  public boolean isTurningCircle() {
    return count > 0 && is(0, Street.AT_TURNING_CIRCLE);
  }

  /** The arm by which a car leaves for a node, or {@link #NO_ARM} unless that was loaded. */
  public int armTo(long node) {
    return find(node, Streets.OUT);
  }

  /** The same for a car that comes from a node. */
  public int armFrom(long node) {
    return find(node, Streets.IN);
  }

  /** The arm that joins it to a node in either direction, since traffic may add the other. */
  public int armAlong(long node) {
    int arm = armTo(node);
    return arm == NO_ARM ? armFrom(node) : arm;
  }

  private int find(long node, int flag) {
    for (int arm = 0; arm < count; arm++) {
      if (has(arm, flag) && neighbour(arm) == node) {
        return arm;
      }
    }
    return NO_ARM;
  }

  /** Gives each neighbour once, though two one-way roads may lead to it. */
  public LongStream neighbours() {
    return IntStream.range(0, count).mapToLong(this::neighbour).distinct();
  }

  public long neighbour(int arm) {
    int index = row.neighbours()[first + arm];
    return index < labels.length ? labels[index] : row.outsiders()[index - labels.length];
  }

  /** The node's own vertex. */
  public long vertex() {
    return Names.vertex(row.cell(), own);
  }

  /** That of an arm's neighbour, or -1 if it is at home in another cell. */
  long neighbourInCell(int arm) {
    int index = row.neighbours()[first + arm];
    return index < labels.length ? Names.vertex(row.cell(), index) : -1;
  }

  /** Whether the arm's road may be driven away from the node. It ignores turn restrictions. */
  public boolean leadsOut(int arm) {
    return has(arm, Streets.OUT);
  }

  public boolean leadsIn(int arm) {
    return has(arm, Streets.IN);
  }

  /** Whether a car that leaves by this arm goes in the direction of its way. */
  public boolean isForward(int arm) {
    return has(arm, Streets.FORWARD);
  }

  /** In degrees clockwise from north, looking away from the node. */
  public int bearing(int arm) {
    return row.bearings()[first + arm];
  }

  /** Tests one of the flags of the arm's {@link #street}, without making that. */
  public boolean is(int arm, int flag) {
    return arm != NO_ARM && (row.traits()[way(arm)] & flag) != 0;
  }

  public Street street(int arm) {
    if (arm == NO_ARM) {
      return Street.UNKNOWN;
    }
    int way = way(arm);
    return new Street(
        row.wayIds()[way],
        sign(way, 0),
        sign(way, 1),
        sign(way, 2),
        sign(way, 3),
        row.traits()[way] & ~Street.AT_TURNING_CIRCLE);
  }

  private String sign(int way, int which) {
    return row.texts().get(row.signs()[way * Streets.SIGNS_PER_WAY + which]);
  }

  private int way(int arm) {
    return row.arms()[first + arm] >> Streets.FLAG_BITS;
  }

  private boolean has(int arm, int flag) {
    return (row.arms()[first + arm] & flag) != 0;
  }
}
