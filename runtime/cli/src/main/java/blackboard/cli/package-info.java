/** What the {@code blackboard} and {@code meridian} commands share. */
@NullMarked
package blackboard.cli;

import org.jspecify.annotations.NullMarked;
