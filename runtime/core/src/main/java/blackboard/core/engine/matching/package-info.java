/** Turns changes of tuples into tasks. */
@NullMarked
package blackboard.core.engine.matching;

import org.jspecify.annotations.NullMarked;
