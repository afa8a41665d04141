/** Checks answers against Dijkstra. It shares no code with the index. */
@NullMarked
package meridian.check;

import org.jspecify.annotations.NullMarked;
