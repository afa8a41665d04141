/** A mirror's cached rows, and the pushes that bring them from one version to the next. */
@NullMarked
package blackboard.client.mirror;

import org.jspecify.annotations.NullMarked;
