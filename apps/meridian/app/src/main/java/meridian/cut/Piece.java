package meridian.cut;

import java.util.List;

/**
 * A part of a graph. No edge joins two of its children.
 *
 * @param vertices those that are in none of its children: its cut or, in a leaf, all of them
 * @param size the count of its vertices and all its descendants'
 */
public record Piece(int[] vertices, List<Piece> children, int size) {}
