/** A whole cluster's state as an operator sees it, put together without a majority. */
@NullMarked
package blackboard.core.health;

import org.jspecify.annotations.NullMarked;
