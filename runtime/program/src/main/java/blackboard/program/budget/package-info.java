/** Stops a program's code when it has used too much time or memory. */
@NullMarked
package blackboard.program.budget;

import org.jspecify.annotations.NullMarked;
