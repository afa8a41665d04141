/** All that a program's author imports. Start at {@link blackboard.api.Program}. */
@NullMarked
package blackboard.api;

import org.jspecify.annotations.NullMarked;
