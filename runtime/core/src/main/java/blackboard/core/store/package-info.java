/** Ordered rows of bytes in copy-on-write pages, and the differences between two states of them. */
@NullMarked
package blackboard.core.store;

import org.jspecify.annotations.NullMarked;
