package blackboard.core.machine;

import java.util.Iterator;

/** A frozen, committed state: a checkpoint or a learner's copy. Any thread may read it. */
public interface Image {
  /** The state as pieces of about a megabyte; a single large row makes a larger one. */
  Iterator<byte[]> pieces();

  /** Roughly the sum of the pieces' lengths. */
  long sizeBytes();

  /** Roughly what it holds that the machine no longer does. Only the machine's thread may ask. */
  default long replacedBytes() {
    return 0;
  }
}
