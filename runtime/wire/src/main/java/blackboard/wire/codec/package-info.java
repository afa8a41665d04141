/** Records as bytes: the one encoding of tuples, messages and what is kept on disk. */
@NullMarked
package blackboard.wire.codec;

import org.jspecify.annotations.NullMarked;
