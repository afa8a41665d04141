/** Runs all of a node's replicas: their links to peers, their clients' calls and their machines. */
@NullMarked
package blackboard.core.host;

import org.jspecify.annotations.NullMarked;
