/** Tuples as JSON, and the commands that read and write them. */
@NullMarked
package blackboard.node.data;

import org.jspecify.annotations.NullMarked;
