/** Runs the top of a large graph's index by itself, on what the regions below once sent it. */
@NullMarked
package meridian.top;

import org.jspecify.annotations.NullMarked;
