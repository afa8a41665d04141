/** Reads what only the backups of early releases hold. */
@NullMarked
package blackboard.client.backup.legacy;

import org.jspecify.annotations.NullMarked;
