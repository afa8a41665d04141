/** Lets a service hold one region of a map, and ask others for the rest. */
@NullMarked
package meridian.index.region;

import org.jspecify.annotations.NullMarked;
