/** What partitions send each other: numbered chunks of tuples, each accepted exactly once. */
@NullMarked
package blackboard.core.channel;

import org.jspecify.annotations.NullMarked;
