/** The rows in which a partition keeps its own place: its phase, clock and counts of chunks. */
@NullMarked
package blackboard.core.ledger;

import org.jspecify.annotations.NullMarked;
