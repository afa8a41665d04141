/** What every part of this module throws at a program that cannot be deployed. */
@NullMarked
package blackboard.program.error;

import org.jspecify.annotations.NullMarked;
