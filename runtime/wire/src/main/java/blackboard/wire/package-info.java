/** What processes say to each other, whatever carries it. */
@NullMarked
package blackboard.wire;

import org.jspecify.annotations.NullMarked;
