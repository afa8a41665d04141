package meridian.index;

import meridian.rules.Shape;

/** A part of a route between two local vertices of a cell, which stays in that cell's subtree. */
record Hop(Shape shape, int from, int to, long time) {}
