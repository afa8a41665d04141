/** The main job: open-loop traffic and lookups against running services, timed and checked. */
@NullMarked
package meridian.bench;

import org.jspecify.annotations.NullMarked;
