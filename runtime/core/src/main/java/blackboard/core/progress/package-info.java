/**
 * How a space moves from version to version, and how its end is found. Reports go in, and what may
 * happen next comes out; nothing here reads a store, a clock or a socket.
 */
@NullMarked
package blackboard.core.progress;

import org.jspecify.annotations.NullMarked;
