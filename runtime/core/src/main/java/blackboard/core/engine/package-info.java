/**
 * Runs one partition's tasks against its store. All that must survive is in the store; the queues
 * and indexes here are caches, which a new leader rebuilds from the tuples.
 */
@NullMarked
package blackboard.core.engine;

import org.jspecify.annotations.NullMarked;
