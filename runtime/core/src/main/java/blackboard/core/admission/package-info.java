/** Decides how much new work a leader lets clients bring, by how long its work waits. */
@NullMarked
package blackboard.core.admission;

import org.jspecify.annotations.NullMarked;
