/** Keeps a running program from changing the objects that outlive its tasks. */
@NullMarked
package blackboard.program.constants;

import org.jspecify.annotations.NullMarked;
