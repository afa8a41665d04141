/** The areas that lie within some time of a place. */
@NullMarked
package meridian.index.isochrone;

import org.jspecify.annotations.NullMarked;
