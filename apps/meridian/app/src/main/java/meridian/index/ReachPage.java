package meridian.index;

import java.util.OptionalLong;

/**
 * Some of the vertices that an origin reaches, in an order that depends only on the loaded graph.
 *
 * @param next the id of the vertex with which the next page starts, if there is one
 */
public record ReachPage(long[] vertices, long[] times, OptionalLong next) {}
