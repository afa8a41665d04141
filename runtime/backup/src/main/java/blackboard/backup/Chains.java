package blackboard.backup;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that no file is missing between a base and a later point. Rows are not read, since that
 * would cost as much as a restore. One job at a time may use it.
 */
final class Chains {
  /** A step's parts, and the step before it that has any. */
  private record Link(List<String> parts, long earlier) {}

  /** The steps from one number on, in order, and their parts. */
  record Listing(List<Long> steps, Set<String> parts) {}

  private final Archive archive;

  /** By number, so that no step is read twice. */
  private final TreeMap<Long, Link> links = new TreeMap<>();

  Chains(Archive archive) {
    this.archive = archive;
  }

  /** The newest base, if it can be read and leads to a point. */
  Point baseOf(Point last) throws IOException {
    List<Archive.Base> bases =
        archive.bases().stream().filter(it -> it.number() <= last.number()).toList();
    if (bases.isEmpty()) throw new DamageException(archive + " has no base");
    Point base = archive.base(bases.getLast());
    links.headMap(base.number(), true).clear();
    requireChain(base, last, listFrom(base.number()));
    return base;
  }

  Listing listFrom(long number) throws IOException {
    return new Listing(archive.stepsAfter(number), Set.copyOf(archive.partsFrom(number)));
  }

  void requireChain(Point base, Point last, Listing files) throws IOException {
    requireAll(base.rows().parts(), files.parts);
    for (long step = last.newestWithParts(); step > base.number(); step = linkOf(step).earlier) {
      requireAll(linkOf(step).parts, files.parts);
    }
    int at = Collections.binarySearch(files.steps, base.number() + 1);
    for (long step = base.number() + 1; step <= last.number(); step++, at++) {
      if (at < 0 || at == files.steps.size() || files.steps.get(at) != step) {
        throw new DamageException(archive.pathOfStep(step) + " is missing");
      }
    }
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
}
