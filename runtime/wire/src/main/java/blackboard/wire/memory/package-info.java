/** The account of a process's memory, which every layer charges. */
@NullMarked
package blackboard.wire.memory;

import org.jspecify.annotations.NullMarked;
