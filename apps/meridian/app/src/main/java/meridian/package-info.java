/** The {@code meridian} command. */
@NullMarked
package meridian;

import org.jspecify.annotations.NullMarked;
