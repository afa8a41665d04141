/** The operator's commands, and clusters of processes on this machine. */
@NullMarked
package blackboard.node.cluster;

import org.jspecify.annotations.NullMarked;
