/** The options and the failure that all commands share. */
@NullMarked
package blackboard.node.command;

import org.jspecify.annotations.NullMarked;
