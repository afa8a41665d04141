package blackboard.core.control;

import blackboard.core.control.ControlState.Jar;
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
    Optional.ofNullable(shelf).ifPresent(it -> it.remove(program));
  }

  /** Any thread but the loop may read it. Empty once it is discarded, or if its file is damaged. */
  Optional<Jar> read() {
    return Optional.ofNullable(bytes)
        .or(() -> Optional.ofNullable(shelf).flatMap(it -> it.get(program)))
        .map(it -> new Jar(program, it));
  }
}
