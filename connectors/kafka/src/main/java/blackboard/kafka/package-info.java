/** The command {@code blackboard kafka}: topics become tuples, and bags become topics. */
@NullMarked
package blackboard.kafka;

import org.jspecify.annotations.NullMarked;
