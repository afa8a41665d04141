/** Frames over real sockets, with mutual TLS where there are credentials. */
@NullMarked
package blackboard.net;

import org.jspecify.annotations.NullMarked;
