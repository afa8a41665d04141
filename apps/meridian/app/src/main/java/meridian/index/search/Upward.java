package meridian.index.search;

import meridian.index.CellRows;
import org.jspecify.annotations.Nullable;

/** The upward half of some routes, from which a {@link SettledCell} finds the whole. */
interface Upward {
  /** A cell's labels, which are final in an open cell. A closed one off the climb may have none. */
  long @Nullable [] labels(CellRows rows);
}
