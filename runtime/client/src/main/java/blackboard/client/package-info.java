/**
 * The Java client. Start at {@link blackboard.client.Blackboard}. The packages below this one are
 * its workings, and may change in any release.
 */
@NullMarked
package blackboard.client;

import org.jspecify.annotations.NullMarked;
