/** What a node keeps on disk: one log for all its groups, their checkpoints, and small blobs. */
@NullMarked
package blackboard.core.log;

import org.jspecify.annotations.NullMarked;
