/** Follows Kafka topics, for the connectors and for Meridian. No node loads this. */
@NullMarked
package blackboard.topics;

import org.jspecify.annotations.NullMarked;
