package blackboard.backup;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Where an earlier follower left a target.
 *
 * @param newest the newest point that can be read. A step can follow it only if it is the last.
 */
record Tip(long nextNumber, Optional<Point> newest) {
  static Tip of(Archive archive, Consumer<String> notices) throws IOException {
    List<Archive.Base> bases = archive.bases();
    long lastBase = bases.isEmpty() ? -1 : bases.getLast().number();
    List<Long> steps = archive.stepsAfter(lastBase - 1);
    long nextNumber = Math.max(lastBase, steps.isEmpty() ? -1 : steps.getLast()) + 1;
    for (long number : steps.reversed()) {
      try {
        return new Tip(nextNumber, Optional.of(archive.step(number)));
      } catch (DamageException e) {
        notices.accept(e.getMessage());
      }
    }
    for (Archive.Base base : bases.reversed()) {
      try {
        return new Tip(nextNumber, Optional.of(archive.base(base)));
      } catch (DamageException e) {
        notices.accept(e.getMessage());
      }
    }
    if (nextNumber > 0) {
      throw new IOException(
          archive + " holds a backup of which no state can be read; use another target");
    }
    return new Tip(0, Optional.empty());
  }

  Optional<Point> last() {
    return newest.filter(it -> it.number() == nextNumber - 1);
  }
}
