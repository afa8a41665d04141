/** Consensus for one group. It has no threads, clocks or I/O of its own. */
@NullMarked
package blackboard.core.raft;

import org.jspecify.annotations.NullMarked;
