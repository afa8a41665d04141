/** What a program gets in place of the parts of the JDK that vary or cannot be stopped. */
@NullMarked
package blackboard.program.standins;

import org.jspecify.annotations.NullMarked;
