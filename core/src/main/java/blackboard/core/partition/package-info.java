/** One partition of a space as a replicated machine: its channels, versions and clients. */
@NullMarked
package blackboard.core.partition;

import org.jspecify.annotations.NullMarked;
