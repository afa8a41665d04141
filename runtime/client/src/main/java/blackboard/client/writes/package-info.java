/** Cuts writes into pieces for their partitions, and sends them in order. */
@NullMarked
package blackboard.client.writes;

import org.jspecify.annotations.NullMarked;
