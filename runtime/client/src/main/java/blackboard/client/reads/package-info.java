/** The verbs that change nothing: scans, counts, watches, queries and inspections. */
@NullMarked
package blackboard.client.reads;

import org.jspecify.annotations.NullMarked;
