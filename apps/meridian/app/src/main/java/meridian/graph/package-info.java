/** A graph as arrays, and the files that graphs, origins and traffic come in. */
@NullMarked
package meridian.graph;

import org.jspecify.annotations.NullMarked;
