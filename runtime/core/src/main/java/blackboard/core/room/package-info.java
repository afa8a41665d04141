/** What a partition gets from its node: a clock, its program, and room for its tuples. */
@NullMarked
package blackboard.core.room;

import org.jspecify.annotations.NullMarked;
