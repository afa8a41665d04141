/** Runs a whole cluster and its clients on one thread, from one seed. */
@NullMarked
package blackboard.sim;

import org.jspecify.annotations.NullMarked;
