/** Writes a graph into a space, from one loader or several. */
@NullMarked
package meridian.index.load;

import org.jspecify.annotations.NullMarked;
