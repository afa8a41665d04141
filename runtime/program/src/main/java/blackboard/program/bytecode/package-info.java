/** Reads the classes and methods that a program can reach. */
@NullMarked
package blackboard.program.bytecode;

import org.jspecify.annotations.NullMarked;
