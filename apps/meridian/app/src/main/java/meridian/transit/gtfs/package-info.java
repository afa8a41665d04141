/** Reads GTFS feeds and GTFS-Realtime messages. */
@NullMarked
package meridian.transit.gtfs;

import org.jspecify.annotations.NullMarked;
