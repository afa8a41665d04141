/** Faults for a local cluster of real processes, with workloads that check the promises. */
@NullMarked
package blackboard.node.chaos;

import org.jspecify.annotations.NullMarked;
