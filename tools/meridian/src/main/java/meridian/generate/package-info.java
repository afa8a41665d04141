/** Makes road-and-transit graphs, with origins, traffic and lookups for them. */
@NullMarked
package meridian.generate;

import org.jspecify.annotations.NullMarked;
