/** The real threads, files and clock that one node runs on. */
@NullMarked
package blackboard.node.process;

import org.jspecify.annotations.NullMarked;
