/** Retries and discards of parked tasks. */
@NullMarked
package blackboard.client.parked;

import org.jspecify.annotations.NullMarked;
