/** Records what clients did and saw, and checks it against the promises. */
@NullMarked
package blackboard.check;

import org.jspecify.annotations.NullMarked;
