/** The JSON that Meridian's own API and OSRM's write alike. */
@NullMarked
package meridian.reply;

import org.jspecify.annotations.NullMarked;
