package meridian.index.region;

import java.util.List;
import meridian.index.traffic.ChangePage;
import meridian.index.traffic.Segment;
import meridian.rules.Names;

/**
 * The part of a request that needs another region's cells. It goes to that region's service, since
 * what it finds is far smaller than what it reads.
 */
public sealed interface Errand {
  /** A cell of this level has millions of vertices, and a climb through it takes a millisecond. */
  int WIDE_LEVEL = 6;

  /** What an errand found. */
  sealed interface Finding {}

  /** Times to the vertices of a cell's boundary. */
  record Labels(long[] times) implements Finding {}

  /** The vertices along a route, and their ids in the input file; none if there is no route. */
  record Trail(long[] vertices, long[] ids) implements Finding {}

  record Lent(byte[] row) implements Finding {}

  record Listed(ChangePage page) implements Finding {}

  record Verdicts(List<Verdict> rows) implements Finding {}

  /**
   * What a traffic row names.
   *
   * @param metres its length, if that was asked for and it was loaded
   */
  record Verdict(Segment segment, boolean loaded, double metres) {}

  /** The {@link Labels} from a vertex to the boundary of a cell above it. */
  record Ascent(long vertex, long cell) implements Errand {
    @Override
    public boolean isLong() {
      return Names.level(cell) >= WIDE_LEVEL;
    }
  }

  /** The {@link Trail} behind one of those labels, with both its ends. */
  record Approach(long vertex, long cell, int position) implements Errand {
    @Override
    public boolean isLong() {
      return Names.level(cell) >= WIDE_LEVEL;
    }
  }

  /** A {@link Trail} with this time between two of a cell's boundary, without its first vertex. */
  record Passage(long cell, int from, int to, long time) implements Errand {
    @Override
    public boolean isLong() {
      return Names.level(cell) >= WIDE_LEVEL;
    }
  }

  /** A {@link Trail} of just these vertices, for their ids. */
  record Naming(long[] vertices) implements Errand {}

  /** The {@link Verdicts} on rows of traffic, whose vertices are known. */
  record Judgement(long map, long[] from, long[] to, boolean measured) implements Errand {
    private static final int MANY_ROWS = 2000;

    @Override
    public boolean isLong() {
      return from.length > MANY_ROWS;
    }
  }

  /** What is {@link Listed} of the changed edges under a cell, from another cell on. */
  record Listing(long cell, long firstCell, int enough) implements Errand {
    @Override
    public boolean isLong() {
      return true;
    }
  }

  /** One of a cell's rows, to be {@link Lent} whole. Only cliques have several at a key. */
  record Loan(int table, long key, long row) implements Errand {
    static int number(Class<? extends Record> table) {
      return Territory.CELL_TABLES.indexOf(table);
    }

    @Override
    public boolean isLong() {
      return true;
    }
  }

  /** Whether it may take milliseconds. */
  default boolean isLong() {
    return false;
  }
}
