/** Moves tuples between a space and an outside log exactly once, for connectors. */
@NullMarked
package blackboard.client.streams;

import org.jspecify.annotations.NullMarked;
