/** The cluster's map, and what clients and nodes ask of the control group and of single nodes. */
@NullMarked
package blackboard.wire.control;

import org.jspecify.annotations.NullMarked;
