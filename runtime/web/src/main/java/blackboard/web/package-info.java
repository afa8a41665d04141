/** The small HTTP server that nodes and applications share. */
@NullMarked
package blackboard.web;

import org.jspecify.annotations.NullMarked;
