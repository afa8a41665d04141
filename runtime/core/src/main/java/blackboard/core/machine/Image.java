package blackboard.core.machine;

import java.util.Iterator;

/** A frozen, committed state: a checkpoint or a learner's copy. Any thread may read it. */
public interface Image extends AutoCloseable {
  /** The state as pieces of about a megabyte; a single large row makes a larger one. */
  Iterator<byte[]> pieces();

  /** Roughly the sum of the pieces' lengths. */
  long sizeBytes();

  /** Whether its cluster's level lets a node compress its checkpoint. */
  default boolean mayBeCompressed() {
    return false;
  }

  /** Says that no more pieces will be read. Until then its machine may wait for it. */
  @Override
  default void close() {}
}
