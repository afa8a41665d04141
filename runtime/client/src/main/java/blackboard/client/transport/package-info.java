/** Gets a call to a node that can answer it, through elections, moves and failures. */
@NullMarked
package blackboard.client.transport;

import org.jspecify.annotations.NullMarked;
