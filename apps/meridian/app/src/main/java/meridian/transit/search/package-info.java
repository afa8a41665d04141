/** Finds journeys, by rounds of one ride each. */
@NullMarked
package meridian.transit.search;

import org.jspecify.annotations.NullMarked;
