/** The commands that make, deploy and manage programs. */
@NullMarked
package blackboard.node.program;

import org.jspecify.annotations.NullMarked;
