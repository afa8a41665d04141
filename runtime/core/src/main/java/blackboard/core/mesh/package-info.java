/** The connections between nodes, and what they tell of which nodes are alive and well. */
@NullMarked
package blackboard.core.mesh;

import org.jspecify.annotations.NullMarked;
