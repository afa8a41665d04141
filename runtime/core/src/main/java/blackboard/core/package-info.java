/** A whole node, with no threads, clocks, sockets or files of its own. */
@NullMarked
package blackboard.core;

import org.jspecify.annotations.NullMarked;
