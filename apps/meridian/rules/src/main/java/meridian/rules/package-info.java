/** The program that Meridian deploys. Start at {@link meridian.rules.Meridian}. */
@NullMarked
package meridian.rules;

import org.jspecify.annotations.NullMarked;
