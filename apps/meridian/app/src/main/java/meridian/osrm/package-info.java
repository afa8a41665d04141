/** The requests and replies of OSRM's HTTP API, version 5. */
@NullMarked
package meridian.osrm;

import org.jspecify.annotations.NullMarked;
