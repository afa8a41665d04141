/** Verbs that run a program's code between their requests: queries, inspections and removals. */
@NullMarked
package blackboard.client.verbs;

import org.jspecify.annotations.NullMarked;
