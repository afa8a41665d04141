/** The format of a backup, and the reading of a space's tuples for one. */
@NullMarked
package blackboard.client.backup;

import org.jspecify.annotations.NullMarked;
