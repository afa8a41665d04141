/** Reads a rule's tests for comparisons by which its waiting tasks can be sorted. */
@NullMarked
package blackboard.program.gates;

import org.jspecify.annotations.NullMarked;
