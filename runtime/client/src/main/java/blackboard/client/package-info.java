/** The Java client. Start at {@link blackboard.client.Blackboard}. */
@NullMarked
package blackboard.client;

import org.jspecify.annotations.NullMarked;
