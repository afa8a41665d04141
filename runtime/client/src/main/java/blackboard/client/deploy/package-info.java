/** Changes a space's program, after checking that the stored tuples allow it. */
@NullMarked
package blackboard.client.deploy;

import org.jspecify.annotations.NullMarked;
