/**
 * What only the data of releases before the last one needs. Nothing but a node and the simulator
 * may use it.
 */
@NullMarked
package blackboard.legacy;

import org.jspecify.annotations.NullMarked;
