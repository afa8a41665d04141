/** Shares the traffic of the car's space with the other profiles that drive. */
@NullMarked
package meridian.index.profile;

import org.jspecify.annotations.NullMarked;
