/** The closed versions that a replica keeps, and reads of them. */
@NullMarked
package blackboard.core.snapshot;

import org.jspecify.annotations.NullMarked;
