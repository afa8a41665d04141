/** The verbs that change nothing: scans, counts and watches. */
@NullMarked
package blackboard.client.reads;

import org.jspecify.annotations.NullMarked;
