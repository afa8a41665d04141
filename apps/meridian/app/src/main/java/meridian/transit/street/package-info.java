/** Walks and drives, on the map that the roads have loaded. */
@NullMarked
package meridian.transit.street;

import org.jspecify.annotations.NullMarked;
