/**
 * Continuous backup: a {@link blackboard.backup.Follower} saves a space's differences to a {@link
 * blackboard.backup.Target}, and {@link blackboard.backup.Replay} gives back any point of it.
 */
@NullMarked
package blackboard.backup;

import org.jspecify.annotations.NullMarked;
