/** Cuts a graph into cells, and makes the tuples of each. */
@NullMarked
package meridian.index.build;

import org.jspecify.annotations.NullMarked;
