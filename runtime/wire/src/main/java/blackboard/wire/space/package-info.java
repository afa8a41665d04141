/** What a client asks of the partitions of a space, and what they reply. */
@NullMarked
package blackboard.wire.space;

import org.jspecify.annotations.NullMarked;
