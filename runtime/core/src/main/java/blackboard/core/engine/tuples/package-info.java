/** How tuples lie in a partition's store, and how they travel to other partitions. */
@NullMarked
package blackboard.core.engine.tuples;

import org.jspecify.annotations.NullMarked;
