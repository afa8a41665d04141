/** Faults for a local cluster of real processes, with workloads that check the promises. */
@NullMarked
package blackboard.tools.chaos;

import org.jspecify.annotations.NullMarked;
