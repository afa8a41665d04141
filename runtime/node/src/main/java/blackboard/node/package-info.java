/** The command line, and a node as a process. */
@NullMarked
package blackboard.node;

import org.jspecify.annotations.NullMarked;
