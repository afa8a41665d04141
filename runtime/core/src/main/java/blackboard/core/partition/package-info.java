/** One replica of a partition, and the batch in which its leader calls on all the other parts. */
@NullMarked
package blackboard.core.partition;

import org.jspecify.annotations.NullMarked;
