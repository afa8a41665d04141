/** Routes through several stops on a map, and the manoeuvres along them. */
@NullMarked
package meridian.directions;

import org.jspecify.annotations.NullMarked;
