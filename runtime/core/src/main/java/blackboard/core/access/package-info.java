/** What a node lets the holder of a named token do. */
@NullMarked
package blackboard.core.access;

import org.jspecify.annotations.NullMarked;
