/** Puts a graph into a space as a hierarchy of cells, and answers lookups from one finished run. */
@NullMarked
package meridian.index;

import org.jspecify.annotations.NullMarked;
