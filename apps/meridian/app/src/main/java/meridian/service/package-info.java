/** The HTTP service and its client. */
@NullMarked
package meridian.service;

import org.jspecify.annotations.NullMarked;
