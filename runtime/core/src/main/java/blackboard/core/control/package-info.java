/** The replicated state of the control group, and the planner that decides where replicas live. */
@NullMarked
package blackboard.core.control;

import org.jspecify.annotations.NullMarked;
