/** Who is in the cluster and what lives where: the control group, and each node's agent. */
@NullMarked
package blackboard.core.control;

import org.jspecify.annotations.NullMarked;
