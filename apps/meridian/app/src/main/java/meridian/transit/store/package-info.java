/** Writes timetables to their space, and follows it. */
@NullMarked
package meridian.transit.store;

import org.jspecify.annotations.NullMarked;
