/** The commands that make up data, and measure and check a service. No service loads them. */
@NullMarked
package meridian.tools;

import org.jspecify.annotations.NullMarked;
