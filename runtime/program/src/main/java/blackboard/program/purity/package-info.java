/** Refuses a program whose tasks could depend on anything but their inputs. */
@NullMarked
package blackboard.program.purity;

import org.jspecify.annotations.NullMarked;
