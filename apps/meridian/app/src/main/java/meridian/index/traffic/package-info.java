/** Judges rows of traffic, turns them into tuples, and lists those in force. */
@NullMarked
package meridian.index.traffic;

import org.jspecify.annotations.NullMarked;
