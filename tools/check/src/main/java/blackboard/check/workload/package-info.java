/** Programs, with the client calls that put their promises to the test. */
@NullMarked
package blackboard.check.workload;

import org.jspecify.annotations.NullMarked;
