package blackboard.core.control;

import blackboard.core.control.ControlState.Jar;
import blackboard.core.log.DamagedException;
import blackboard.core.log.Shelf;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A jar of some space's history. It leaves the heap once its entry has committed. */
final class KeptJar {
  /** Below this a file and its sync cost more than the bytes do. */
  private static final int LEAST_SHELVED_BYTES = 16 << 10;

  final String program;
  final int sizeBytes;
  private volatile byte @Nullable [] bytes;
  private volatile @Nullable Shelf shelf;
  private volatile boolean isDiscarded;

  KeptJar(Jar jar) {
    program = jar.program();
    bytes = jar.bytes();
    sizeBytes = jar.bytes().length;
  }

  /** On a full disk it stays where it is. */
  void moveTo(Shelf target) {
    byte[] held = bytes;
    if (held != null && sizeBytes >= LEAST_SHELVED_BYTES && target.put(program, held)) {
      shelf = target;
      bytes = null;
    }
  }

  void discard() {
    isDiscarded = true;
    Optional.ofNullable(shelf).ifPresent(it -> it.remove(program));
  }

  /**
   * Any thread but the loop may read it. Empty only once it is discarded. Damage to the file of a
   * jar that is still kept stops the node, whose next start writes that file again.
   */
  Optional<Jar> read() {
    try {
      return Optional.ofNullable(bytes)
          .or(() -> Optional.ofNullable(shelf).map(it -> it.get(program)))
          .map(it -> new Jar(program, it));
    } catch (DamagedException damaged) {
      // Checked after the read, since another thread may discard it meanwhile.
      if (isDiscarded) {
        return Optional.empty();
      }
      throw damaged;
    }
  }
}
