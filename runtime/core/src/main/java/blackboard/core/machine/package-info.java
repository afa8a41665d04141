/** The seam between replication and what is replicated. */
@NullMarked
package blackboard.core.machine;

import org.jspecify.annotations.NullMarked;
