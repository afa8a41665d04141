package meridian.index.search;

import meridian.rules.Shape;

/**
 * A part of a route between two local vertices of a cell, which stays in that cell's subtree.
 *
 * @param from or {@code ~c}, for the route's start under child c, which is in another region
 */
public record Hop(Shape shape, int from, int to, long time) {}
