/** The program for timetables. Start at {@link meridian.rules.transit.Transit}. */
@NullMarked
package meridian.rules.transit;

import org.jspecify.annotations.NullMarked;
