/** Runs one task at a time, and commits all of its effects or none. */
@NullMarked
package blackboard.core.engine.execution;

import org.jspecify.annotations.NullMarked;
