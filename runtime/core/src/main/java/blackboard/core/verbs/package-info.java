/**
 * What clients ask of a partition's leader: writes, takes, leases and watches, each applied once.
 */
@NullMarked
package blackboard.core.verbs;

import org.jspecify.annotations.NullMarked;
