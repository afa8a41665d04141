/** Benchmarks that run as ordinary programs and check their results. */
@NullMarked
package blackboard.node.bench;

import org.jspecify.annotations.NullMarked;
