package blackboard.backup;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Checks that a target still leads to its newest point, and deletes what is no longer wanted. */
final class Upkeep {
  /** A step's parts, and the step before it that has any. */
  private record Link(List<String> parts, long earlier) {}

  private final Archive archive;
  private final long keepMillis;

  /** By number, so that no step is read twice. */
  private final TreeMap<Long, Link> links = new TreeMap<>();

  Upkeep(Archive archive, long keepMillis) {
    this.archive = archive;
    this.keepMillis = keepMillis;
  }

  /**
   * The newest base, if it can be read and nothing is missing from there to a point. Rows are not
   * read, since that would cost as much as a restore.
   */
  Point baseOf(Point last) throws IOException {
    Archive.Base named =
        newest(archive.bases().stream().filter(it -> it.number() <= last.number()).toList())
            .orElseThrow(() -> new DamageException(archive + " has no base"));
    Point base = archive.base(named);
    Set<String> parts = Set.copyOf(archive.partsFrom(base.number()));
    requireAll(base.rows().parts(), parts);
    links.headMap(base.number(), true).clear();
    for (long step = last.newestWithParts(); step > base.number(); step = linkOf(step).earlier) {
      requireAll(linkOf(step).parts, parts);
    }
    List<Long> steps = archive.stepsAfter(base.number());
    for (int i = 0; base.number() + i < last.number(); i++) {
      if (i == steps.size() || steps.get(i) != base.number() + i + 1) {
        throw new DamageException(archive.pathOfStep(base.number() + i + 1) + " is missing");
      }
    }
    return base;
  }

  private Link linkOf(long number) throws IOException {
    Link link = links.get(number);
    if (link == null) {
      Point step = archive.step(number);
      link = new Link(step.rows().parts(), step.lastWithParts());
      links.put(number, link);
    }
    return link;
  }

  private void requireAll(List<String> wanted, Set<String> parts) throws DamageException {
    for (String name : wanted) {
      if (!parts.contains(name))
        throw new DamageException(archive.pathOfPart(name) + " is missing");
    }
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
