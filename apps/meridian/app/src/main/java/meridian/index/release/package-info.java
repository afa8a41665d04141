/** Replaces the map that a space serves, and carries its traffic and origins over. */
@NullMarked
package meridian.index.release;

import org.jspecify.annotations.NullMarked;
