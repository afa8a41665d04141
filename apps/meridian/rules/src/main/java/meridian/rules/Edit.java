package meridian.rules;

import java.util.Arrays;

/** What can happen to a cell. */
public sealed interface Edit {
  /**
   * Traffic rows in order, each for an edge whose {@link Names#entry} is this cell. They may be
   * {@link PackedRows packed}.
   */
  record Traffic(long[] from, long[] to, int[] weights) implements Edit {
    public static final int CLOSED = -1;
    public static final int RESET = -2;

    /** Lifts a {@link Closure}, and keeps the weight beneath it. */
    public static final int OPEN = -3;

    /** Leaves an edge absent, and as if never loaded: a map that was read back has added ones. */
    public static final int UNLOAD = -4;

    /** Carries over a closure of 0.2.0, which a speed lifts as well as {@link #OPEN}. */
    static final int SHUT = -5;

    /**
     * Widens the row before to every loaded edge whose ends lie between that row's and this one's.
     * A map's node may have a hundred copies, too many to list in pairs.
     */
    public static final int SPAN = -6;

    // The rest are rows, and not cases of their own, since a released type may gain no case. They
    // must also stay in order with the other rows.

    /** Gives the following rows a {@link Stamp}, whose two numbers take the place of the ends. */
    public static final int STAMP = -8;

    /** Ends the speeds that last until the second in {@code from}, or less long. */
    static final int EXPIRE = -9;

    /** Says that the following rows are of the incident in {@code from}. */
    public static final int INCIDENT = -10;

    /** That incident closes this edge. */
    public static final int BLOCK = -11;

    /** That incident no longer closes this edge. */
    static final int UNBLOCK = -12;

    /** The incident in {@code from} no longer closes any edge of this cell. */
    static final int UNBLOCK_ALL = -13;

    /** The only weight of {@link PackedRows}. */
    static final int PACKED = -14;

    /** A last weight, of no row, which says that the rows have passed their {@link Gates gate}. */
    private static final int ADMITTED = -15;

    /** Does nothing. The rules of 0.6.0 put it before writes that they parked again. */
    static final int STRANDED = -16;

    static Traffic of(int instruction, long operand) {
      return new Traffic(new long[] {operand}, new long[1], new int[] {instruction});
    }

    /** The rows one by one, whichever form they came in. */
    public Traffic unpacked() {
      return PackedRows.unpack(
          isAdmitted() ? new Traffic(from, to, Arrays.copyOf(weights, weights.length - 1)) : this);
    }

    boolean isAdmitted() {
      return weights.length > 0 && weights[weights.length - 1] == ADMITTED;
    }

    Traffic admitted() {
      int[] marked = Arrays.copyOf(weights, weights.length + 1);
      marked[weights.length] = ADMITTED;
      return new Traffic(from, to, marked);
    }

    /** Whether a row with this weight gives one edge a weight, a speed or a closure of its own. */
    public static boolean isPlain(int weight) {
      return weight > SPAN;
    }
  }

  /**
   * Some entries of a child's clique have new times: those whose bits are set, in order. Without
   * times, {@code entries} holds {@link Shifts} instead, since a released type may gain no case.
   * The times may be {@link PackedTimes packed}.
   */
  record Retimed(long child, long[] entries, Times times) implements Edit {
    static Retimed ofShifts(long child, long[] shifts) {
      return new Retimed(child, shifts, Times.never(0));
    }

    boolean hasShifts() {
      return times.size() == 0;
    }

    /** The shifts or the times one by one, whichever form they came in. */
    Retimed unfolded() {
      return hasShifts()
          ? ofShifts(child, Shifts.unfolded(entries))
          : new Retimed(child, entries, plainTimes());
    }

    private Times plainTimes() {
      return PackedTimes.isPacked(times)
          ? PackedTimes.unpack(times, new Marks(entries).indexes())
          : times;
    }

    /** How many entries have changed. */
    public int count() {
      return hasShifts() ? Shifts.countTimes(Shifts.unfolded(entries)) : new Marks(entries).count();
    }

    /** Returns the change that undoes this one, given the clique as it is before both. */
    public Retimed inverse(Times clique) {
      return hasShifts()
          ? ofShifts(child, Shifts.negated(entries))
          : new Retimed(child, entries, clique.at(new Marks(entries).indexes()));
    }

    /** Changes a clique where it is, or returns a wider copy that has the changes. */
    public Times applyTo(Times clique) {
      if (hasShifts()) {
        Shifts.apply(Shifts.unfolded(entries), clique);
        return clique;
      }
      Times changed = clique;
      Times plain = plainTimes();
      int[] indexes = new Marks(entries).indexes();
      for (int i = 0; i < indexes.length; i++) {
        changed = changed.with(indexes[i], plain.get(i));
      }
      return changed;
    }
  }

  /** A child has another boundary, or has opened or closed. An open one has an empty clique. */
  record Reshaped(long child, long[] boundary, boolean open, Times clique) implements Edit {}

  /**
   * A vertex has gained an edge that is kept in cell {@code toward}, so no cell may eliminate it
   * unless it spans that one too.
   */
  record Lift(long vertex, long toward) implements Edit {
    /** The same edge is gone again. Stored spaces have no room for a case of its own. */
    Lift undone() {
      return new Lift(vertex, ~toward);
    }

    boolean undoes() {
      return toward < 0;
    }

    long keeper() {
      return undoes() ? ~toward : toward;
    }
  }

  /** The natives of this cell that now belong to an origin. */
  record Members(long source, long[] vertices) implements Edit {}
}
