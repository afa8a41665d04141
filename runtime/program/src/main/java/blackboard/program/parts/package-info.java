/** Runs the parts of one task on several threads, where that cannot change what they compute. */
@NullMarked
package blackboard.program.parts;

import org.jspecify.annotations.NullMarked;
