package meridian.rules;

/**
 * The counts by which a cell's tuples and tasks are sized. Those of a widened cell are generous,
 * since nothing is eliminated to find them.
 *
 * @param timeBytes 4, or 8 once its times are wide
 * @param boundary its vertices that are not sources
 * @param places the vertices of its children's boundaries
 * @param childEntries those of its children's cliques
 * @param reasons the edges for which vertices are lifted out of it
 */
public record CellSize(
    boolean open,
    int widestBoundary,
    int timeBytes,
    long arcs,
    long own,
    long boundary,
    long sources,
    long places,
    long childEntries,
    long pairs,
    long reasons) {

  /**
   * What new edges and sets add to one cell.
   *
   * @param vertices those that it did not touch before, with the sources
   * @param boundary those that join its boundary, without the sources
   * @param links the new edges, counting all those of one source as one
   */
  public record Widening(
      long vertices,
      long boundary,
      long sources,
      long places,
      long pairs,
      long links,
      long reasons) {
    public Widening plus(Widening other) {
      return new Widening(
          vertices + other.vertices,
          boundary + other.boundary,
          sources + other.sources,
          places + other.places,
          pairs + other.pairs,
          links + other.links,
          reasons + other.reasons);
    }
  }

  /** A rebuild of this many vertices, edges and reasons takes well under half of a task's time. */
  private static final long MOST_ENTRIES = 1_000_000;

  /** Short of the 32 MiB of a tuple by what closures and arcs may need. */
  private static final long MOST_SHAPE_BYTES = 30 << 20;

  /** New edges join most of a cell's vertices, so it opens before they give it more. */
  private static final long MOST_JOINED_VERTICES = 2048;

  /** What a {@link Draft} holds for each. */
  private static final int DRAFT_VERTEX_BYTES = 64;

  private static final int DRAFT_PAIR_BYTES = 256;
  private static final int DRAFT_REASON_BYTES = 192;

  /** A rebuild has a child's new clique as it came, and again as the row that it stores. */
  public static final int CHILD_COPIES = 2;

  /** A tuple on its way and its task, as a node counts them. */
  public static final int CHANGE_BYTES = 192;

  public static CellSize of(Shape shape, Weights weights) {
    Shape.Children children = shape.children();
    long childEntries = 0;
    for (int c = 0; c < children.cells().length; c++) {
      childEntries += children.open()[c] ? 0 : (long) children.size(c) * children.real()[c];
    }
    return new CellSize(
        shape.open(),
        shape.site().widestBoundary(),
        weights.up().isNarrow() && weights.down().isNarrow() ? Integer.BYTES : Long.BYTES,
        shape.arcCount(),
        shape.own(),
        shape.real() - shape.own(),
        shape.vertices().length - shape.real(),
        shape.children().vertices().length,
        childEntries,
        shape.edges().heads().length,
        shape.reasons().length / 2);
  }

  /** The most that its rows, and the changes that wait for it, grow by during the run. */
  public long growthBytes(Widening more) {
    CellSize after = plus(more);
    long weightBytes = 2 * Integer.BYTES * more.pairs;
    long changeBytes = CHANGE_BYTES * (more.reasons + Math.min(more.sources, more.pairs));
    long arcBytes = (2L * timeBytes + 1) * (after.arcs - arcs);
    return after.shapeBytes()
        - shapeBytes()
        + weightBytes
        + changeBytes
        + arcBytes
        + cliqueGrowthBytes(more);
  }

  /** What one copy of its clique grows by. Its parent has another. */
  public long cliqueGrowthBytes(Widening more) {
    return timeBytes * Math.max(0, plus(more).cliqueEntries() - cliqueEntries());
  }

  /** The most that the task which rebuilds it holds at once, before its children grow. */
  public long taskBytes(Widening more) {
    CellSize after = plus(more);
    long times = 2 * after.arcs + after.cliqueEntries();
    long real =
        Math.min(after.own + after.boundary, Math.max(own + boundary, MOST_JOINED_VERTICES));
    long side = Math.min(real + after.sources, Order.MAX_VERTICES);
    long matrices = after.places == 0 ? 0 : Math.min(side * side, Square.mostElements(real, times));
    // Its times are in the worksheet, in the matrices' results and in the rows that it stores. Its
    // clique is sent too, and the old weights and the old shape stay decoded beside the new.
    long heldTimes = 3 * times + after.cliqueEntries() + 2 * arcs;
    long arcBytes = Integer.BYTES * (arcs + 2 * after.arcs);
    return DRAFT_VERTEX_BYTES * after.vertices()
        + DRAFT_PAIR_BYTES * after.pairs
        + DRAFT_REASON_BYTES * after.reasons
        + arcBytes
        + timeBytes * (heldTimes + matrices + CHILD_COPIES * childEntries);
  }

  /** Whether its shape would be too large for a tuple, or its rebuild too long for a task. */
  public boolean isOvergrownBy(Widening more) {
    CellSize after = plus(more);
    return after.shapeBytes() > MOST_SHAPE_BYTES
        || after.vertices() + after.pairs + after.reasons > MOST_ENTRIES;
  }

  /** Each vertex and edge may give every own vertex an arc, until the cell opens. */
  private CellSize plus(Widening more) {
    long nextOwn = Math.max(own, own + more.vertices - more.boundary - more.sources);
    long around = Math.min(boundary + more.boundary, widestBoundary) + sources + more.sources;
    long size = Math.min(nextOwn + around, Order.MAX_VERTICES);
    long full = Math.min(nextOwn, size) * (2 * size - Math.min(nextOwn, size)) / 2;
    long filled = arcs + nextOwn * Math.max(more.vertices + more.boundary, more.links);
    long most = Math.min(full, Order.mostArcs(widestBoundary));
    return new CellSize(
        open,
        widestBoundary,
        timeBytes,
        open ? 0 : Math.max(arcs, Math.min(filled, most)),
        nextOwn,
        boundary + more.boundary,
        sources + more.sources,
        places + more.places,
        childEntries,
        pairs + more.pairs,
        reasons + more.reasons);
  }

  private long vertices() {
    return own + boundary + sources;
  }

  /** A cell that will open may first be rebuilt at the largest size at which it does not. */
  private long cliqueEntries() {
    long columns = Math.min(boundary, widestBoundary);
    long rows = Math.min(columns + sources, Order.MAX_VERTICES);
    return open ? 0 : Math.min(rows * columns, Order.mostEntries(widestBoundary));
  }

  /** Without its arcs. */
  private long shapeBytes() {
    return 16 * vertices() + 4 * places + 16 * pairs + 24 * reasons;
  }
}
