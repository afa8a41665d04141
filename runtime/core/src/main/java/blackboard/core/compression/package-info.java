/** The compressed form that large entries and the pieces of checkpoints share. */
@NullMarked
package blackboard.core.compression;

import org.jspecify.annotations.NullMarked;
