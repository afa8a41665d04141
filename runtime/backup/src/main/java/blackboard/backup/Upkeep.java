package blackboard.backup;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks that a target still leads to its newest point, and deletes what is no longer wanted. */
record Upkeep(Archive archive, long keepMillis) {
  /**
   * The newest base, if it can be read and nothing is missing from there to a point. Rows are not
   * read, since that would cost as much as a restore.
   */
  Point baseOf(Point last) throws IOException {
    Archive.Base named =
        newest(archive.bases().stream().filter(it -> it.number() <= last.number()).toList())
            .orElseThrow(() -> new DamageException(archive + " has no base"));
    Point base = archive.base(named);
    if (!Set.copyOf(archive.partsFrom(base.number())).containsAll(base.rows().parts())) {
      throw new DamageException(archive + " has lost a part of its newest base");
    }
    List<Long> steps = archive.stepsAfter(base.number());
    for (int i = 0; base.number() + i < last.number(); i++) {
      if (i == steps.size() || steps.get(i) != base.number() + i + 1) {
        throw new DamageException(archive.pathOfStep(base.number() + i + 1) + " is missing");
      }
    }
    return base;
  }

  /** It counts back from the newest point and not from now, so an outage deletes nothing. */
  void deleteOld(Point last) throws IOException {
    List<Archive.Base> bases = archive.bases();
    Optional<Archive.Base> oldestKept =
        newest(
            bases.stream()
                .filter(it -> it.number() <= last.number())
                .filter(it -> last.epochMillis() - it.epochMillis() >= keepMillis)
                .toList());
    if (oldestKept.isPresent() && !oldestKept.get().equals(bases.getFirst())) {
      archive.deleteBefore(oldestKept.get().number());
    }
  }

  private static Optional<Archive.Base> newest(List<Archive.Base> bases) {
    return bases.isEmpty() ? Optional.empty() : Optional.of(bases.getLast());
  }
}
