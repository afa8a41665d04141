/** Keeps a copy of a space's program, and turns the caller's records into bytes and back. */
@NullMarked
package blackboard.client.typing;

import org.jspecify.annotations.NullMarked;
