package blackboard.backup;

import java.io.IOException;

/** A file of a continuous backup is missing, or is not what was written. */
final class DamageException extends IOException {
  DamageException(String message) {
    super(message);
  }
}
