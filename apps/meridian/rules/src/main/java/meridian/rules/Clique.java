package meridian.rules;

/**
 * The least times across the subtree of cell {@code of}, as a matrix with a row from each boundary
 * vertex and a column to each that is not a source. A cell keeps its children's, to work from, and
 * its own, to know what has changed.
 */
public record Clique(long cell, long of, Times times) {}
