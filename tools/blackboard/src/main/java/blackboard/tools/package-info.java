/** The commands that measure and test a cluster. No node loads them. */
@NullMarked
package blackboard.tools;

import org.jspecify.annotations.NullMarked;
