package meridian.service;

import blackboard.web.HttpError;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the edges that traffic adds between cells. Each widens every cell up to the one that spans
 * both its ends, and a cell's cost is the square of its width, so a feed that was meant for another
 * graph would make the index many times as large. The rules count the edges that have been added;
 * this counts those that this service has taken since.
 */
final class EdgeBudget {
  /** A far edge takes 10 to 25 KB, so these let an index grow by about half. */
  private static final long LEAST_LIMIT = 3000;

  private static final long LOADED_FOR_EACH = 1000;

  /** So few cells open before they grow large. */
  private static final long SMALL_GRAPH_VERTICES = 10_000;

  private static final long SMALL_GRAPH_LIMIT = 10_000;

  private static final int DRAFTS_IN_ROOM = 200;

  /** The new edges of one request. */
  static final class Taken {
    private final int edges;
    private volatile long run = Long.MAX_VALUE;

    private Taken(int edges) {
      this.edges = edges;
    }

    /** Notes the run that will count them, or 0 if the write failed. */
    void shownIn(long run) {
      this.run = run;
    }
  }

  private final List<Taken> uncounted = new ArrayList<>();

  static long limit(long vertices, long edges) {
    long least = vertices <= SMALL_GRAPH_VERTICES ? SMALL_GRAPH_LIMIT : LEAST_LIMIT;
    return Math.max(least, edges / LOADED_FOR_EACH);
  }

  /**
   * Whether a draft may take room for edges that it will hardly add. Each gets only a small part,
   * and all together half, so that they never cause a refusal.
   */
  boolean canSpare(int edges, long room, long run) {
    return edges <= room / DRAFTS_IN_ROOM && edges + uncountedAt(run) <= room / 2;
  }

  private long uncountedAt(long run) {
    synchronized (uncounted) {
      uncounted.removeIf(earlier -> earlier.run <= run);
      return uncounted.stream().mapToLong(earlier -> earlier.edges).sum();
    }
  }

  /** Takes some of the room that there was at a run, or throws the reply. */
  Taken take(int edges, long room, long run) {
    var taken = new Taken(edges);
    if (edges == 0) {
      return taken;
    }
    if (edges > room) {
      throw HttpError.tooLarge(
          "the rows would add %,d edges between parts of the graph, and its index has room for %,d more; if they are meant for this graph, put them in its file and run 'meridian load --replace'"
              .formatted(edges, Math.max(0, room)));
    }
    synchronized (uncounted) {
      if (edges + uncountedAt(run) > room) {
        throw HttpError.busy("other requests are adding many edges; retry soon");
      }
      uncounted.add(taken);
    }
    return taken;
  }
}
