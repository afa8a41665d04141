/** Timetables. docs/internals/meridian-timetables.md says how the parts fit. */
@NullMarked
package meridian.transit;

import org.jspecify.annotations.NullMarked;
