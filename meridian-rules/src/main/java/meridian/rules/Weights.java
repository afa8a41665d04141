package meridian.rules;

/**
 * The times in a cell that traffic changes and lookups read.
 *
 * @param edges each edge's weight now, by its slot in {@link Shape.Edges}
 * @param up for each arc, the least time from its lower end to its head over lower vertices
 * @param down the same in the other direction
 */
public record Weights(long cell, int[] edges, Times up, Times down) {}
