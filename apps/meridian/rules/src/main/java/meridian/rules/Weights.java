package meridian.rules;

import java.util.List;
import java.util.Optional;

/**
 * The times in a cell that traffic changes and lookups read.
 *
 * @param edges each edge's weight now, by its slot in {@link Shape.Edges}
 * @param up for each arc, the least time from its lower end to its head over lower vertices
 * @param down the same in the other direction
 * @param closures only those that an earlier release stored; see {@link #allClosures}
 * @param successors where traffic also goes, while the next map is being built; once retired, where
 *     it went
 * @param retired whether it has dropped its arcs, since its map has been replaced
 * @param stated a bit for each slot whose edge traffic has given its loaded weight or a speed of 0
 *     since it was last reset, and then a {@link ClosureTable}; an earlier release may have left it
 *     empty
 */
public record Weights(
    long cell,
    int[] edges,
    Times up,
    Times down,
    List<Closure> closures,
    Optional<Successors> successors,
    boolean retired,
    int[] stated) {
  /**
   * The weight of an edge that costs {@link Times#CROSSING}. It joins two copies of one node of a
   * map, so traffic cannot name it. The methods that work in ints give up when they meet it.
   */
  public static final int CROSSING = -7;

  public Weights(long cell, int[] edges, Times up, Times down) {
    this(cell, edges, up, down, List.of(), Optional.empty(), false, blankStated(edges.length));
  }

  private static int[] blankStated(int slots) {
    return new int[ClosureTable.holding(0, slots).end()];
  }

  public List<Closure> allClosures() {
    return closures.isEmpty()
        ? ClosureTable.within(stated.length, edges.length).read(i -> stated[i])
        : closures;
  }

  /** The map to which the cell has been handed over, or 0. */
  long nextMap() {
    return successors.isPresent() ? successors.get().map() : 0;
  }

  Weights handedTo(Optional<Successors> next) {
    return new Weights(cell, edges, up, down, closures, next, retired, stated);
  }

  Weights inRetirement() {
    return new Weights(
        cell, edges, Times.never(0), Times.never(0), closures, successors, true, stated);
  }
}
