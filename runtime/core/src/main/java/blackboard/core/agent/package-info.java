/**
 * Each node's side of the control group: it joins, follows the map and makes its replicas match.
 */
@NullMarked
package blackboard.core.agent;

import org.jspecify.annotations.NullMarked;
