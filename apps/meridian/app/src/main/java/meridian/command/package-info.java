/** One class for each subcommand, and the options that they share. */
@NullMarked
package meridian.command;

import org.jspecify.annotations.NullMarked;
