/** Who may touch a key: rounds that borrow keys from other partitions, and open takes. */
@NullMarked
package blackboard.core.engine.reservations;

import org.jspecify.annotations.NullMarked;
