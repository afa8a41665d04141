/** Reads what a map says of its roads: their ways, names and junctions. */
@NullMarked
package meridian.index.street;

import org.jspecify.annotations.NullMarked;
