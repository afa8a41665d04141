package blackboard.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Names a follower's attempts to save a point, and deletes the parts of those that came to nothing,
 * as when their follower was killed. The names rise with the time.
 */
final class Attempts {
  /** A killed follower's last put may yet land, and need its parts. */
  private static final long LATE_PUT_MILLIS = 180_000;

  /** It may have been saving a step and a base. */
  private static final int SPARED = 2;

  private static final int RANDOM_BITS = 20;

  private final Archive archive;
  private final Set<Long> open = ConcurrentHashMap.newKeySet();

  /** The parts that a point was found to name. */
  private final Set<String> wanted = new HashSet<>();

  private final Map<Long, Long> firstSeenMillis = new HashMap<>();

  Attempts(Archive archive) {
    this.archive = archive;
  }

  long begin(long epochMillis, int random) {
    long attempt = (epochMillis << RANDOM_BITS) + (random >>> (Integer.SIZE - RANDOM_BITS));
    open.add(attempt);
    return attempt;
  }

  /** Comes once its point is in the target, or never will be. */
  void end(long attempt) {
    open.remove(attempt);
  }

  /**
   * Looks at the parts since the last base but one. Earlier ones have had their look, and go with
   * their time. One job at a time may call it.
   *
   * @param nextNumber a step before this is committed, even if its file is missing
   */
  void sweep(long nextNumber, long steadyMillis) throws IOException {
    List<Archive.Base> early = archive.bases();
    List<String> parts =
        archive.partsFrom(early.size() < 2 ? 0 : early.get(early.size() - 2).number());
    wanted.retainAll(Set.copyOf(parts));
    // An attempt that has ended by now has its point among the files that are read next.
    Set<Long> unfinished = Set.copyOf(open);
    List<Archive.Part> unknown =
        parts.stream()
            .filter(it -> !wanted.contains(it))
            .flatMap(it -> Archive.Part.named(it).stream())
            .filter(it -> !unfinished.contains(it.attempt()))
            .toList();
    List<Archive.Base> bases = unknown.isEmpty() ? List.of() : archive.bases();
    Map<Long, Boolean> isClear = new HashMap<>();
    List<Archive.Part> orphans = new ArrayList<>();
    for (Archive.Part part : unknown) {
      long number = part.number();
      if (!isClear.containsKey(number)) isClear.put(number, learn(number, nextNumber, bases));
      if (isClear.get(number) && !wanted.contains(part.name())) orphans.add(part);
    }
    var attempts = new TreeSet<>(orphans.stream().map(Archive.Part::attempt).toList());
    firstSeenMillis.keySet().retainAll(attempts);
    attempts.forEach(it -> firstSeenMillis.putIfAbsent(it, steadyMillis));
    List<Long> spared =
        attempts.reversed().stream()
            .limit(SPARED)
            .filter(it -> steadyMillis - firstSeenMillis.getOrDefault(it, 0L) < LATE_PUT_MILLIS)
            .toList();
    for (Archive.Part part : orphans) {
      if (!spared.contains(part.attempt())) archive.deletePart(part.name());
    }
  }

  /** Notes the parts that a number's step and base name. False if damage hides some. */
  private boolean learn(long number, long nextNumber, List<Archive.Base> bases) throws IOException {
    try {
      Optional<Point> step = archive.stepIfAny(number);
      step.ifPresent(it -> wanted.addAll(it.rows().parts()));
      for (Archive.Base base : bases) {
        if (base.number() == number) wanted.addAll(archive.base(base).rows().parts());
      }
      return step.isPresent() || number >= nextNumber;
    } catch (DamageException _) {
      return false;
    }
  }
}
