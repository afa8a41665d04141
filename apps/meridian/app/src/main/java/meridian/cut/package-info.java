/** Cuts a graph into nested pieces along small sets of vertices. */
@NullMarked
package meridian.cut;

import org.jspecify.annotations.NullMarked;
