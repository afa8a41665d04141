/** Takes and leases, from the search for a match until the tuples have reached the caller. */
@NullMarked
package blackboard.client.takes;

import org.jspecify.annotations.NullMarked;
