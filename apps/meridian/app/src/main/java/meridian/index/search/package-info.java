/** Finds routes, tables and reach sets in the index. */
@NullMarked
package meridian.index.search;

import org.jspecify.annotations.NullMarked;
