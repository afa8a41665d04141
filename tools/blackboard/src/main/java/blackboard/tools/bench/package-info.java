/** Benchmarks that run as ordinary programs and check their results. */
@NullMarked
package blackboard.tools.bench;

import org.jspecify.annotations.NullMarked;
