/** What a client keeps for all its calls, for each space and for each caller. */
@NullMarked
package blackboard.client.context;

import org.jspecify.annotations.NullMarked;
