/** Timetables and their reports, in the form that a search reads. */
@NullMarked
package meridian.transit.network;

import org.jspecify.annotations.NullMarked;
