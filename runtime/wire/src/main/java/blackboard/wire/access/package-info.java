/** Named tokens, their roles, and what a call may need of its caller. */
@NullMarked
package blackboard.wire.access;

import org.jspecify.annotations.NullMarked;
