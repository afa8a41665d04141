/** A user's program as the runtime sees it: loaded, checked, and described as plain data. */
@NullMarked
package blackboard.program;

import org.jspecify.annotations.NullMarked;
