/** A node's HTTP service. It is an ordinary client of the cluster. */
@NullMarked
package blackboard.node.http;

import org.jspecify.annotations.NullMarked;
