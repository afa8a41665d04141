/** Tasks, and the places in which they wait for their turn, their time or a key. */
@NullMarked
package blackboard.core.engine.scheduling;

import org.jspecify.annotations.NullMarked;
