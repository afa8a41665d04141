/** Finds the roads at a position, and routes between points along them. */
@NullMarked
package meridian.index.position;

import org.jspecify.annotations.NullMarked;
