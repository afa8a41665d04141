package blackboard.client.deploy;

import blackboard.program.TupleType;
import blackboard.wire.space.Content;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Counts the tuples that surprises would befall, as the space will be once all that waits for a run
 * has entered it. A partition's pages have what waits before what is stored.
 */
final class SurpriseCount {
  /** Beyond so many waiting changes a row may count twice, and none is missed. */
  private static final int MOST_WAITING = 200_000;

  /**
   * The last change that waits for a row.
   *
   * @param mayKeepTime whether it may be an older writer's, which leaves the stored time as it is
   */
  private record Waiting(boolean isRemoval, List<Surprise> befalling, boolean mayKeepTime) {}

  private final List<Surprise> surprises;
  private final long epochMillis;
  private final Map<Content.Place, Waiting> waiting = new HashMap<>();
  private final Map<Integer, Long> totals = new HashMap<>();
  private final Map<Surprise, Long> counts = new HashMap<>();

  SurpriseCount(List<Surprise> surprises, long epochMillis) {
    this.surprises = surprises;
    this.epochMillis = epochMillis;
  }

  synchronized void add(List<Content> page) {
    for (Content content : page) {
      List<Surprise> ofType =
          surprises.stream().filter(it -> it.type().id() == content.type()).toList();
      if (!ofType.isEmpty()) add(content, ofType.getFirst().type(), ofType);
    }
  }

  private void add(Content content, TupleType type, List<Surprise> ofType) {
    var place = new Content.Place(content.type(), content.position());
    boolean isRemoval = content instanceof Content.WaitingRemoval;
    List<Surprise> befalling =
        ofType.stream().filter(it -> !isRemoval && it.befalls(content, epochMillis)).toList();
    Waiting earlier = waiting.get(place);
    if (!type.isBag() && (isRemoval || content instanceof Content.WaitingTuple)) {
      boolean mayKeepTime = !isRemoval && lacksTime(content, ofType);
      if (earlier != null && mayKeepTime && !earlier.isRemoval) return;
      if (earlier != null) uncount(place, earlier);
      if (waiting.size() < MOST_WAITING) {
        waiting.put(place, new Waiting(isRemoval, befalling, mayKeepTime && earlier == null));
      }
    } else if (earlier != null && content instanceof Content.Stored) {
      if (!earlier.mayKeepTime) return;
      uncount(place, earlier);
    }
    if (!isRemoval) count(content.type(), befalling, 1);
  }

  private static boolean lacksTime(Content row, List<Surprise> ofType) {
    return ofType.stream()
        .anyMatch(it -> it instanceof Surprise.DueRows due && due.expiry().lacksTime(row.bytes()));
  }

  private void uncount(Content.Place place, Waiting change) {
    waiting.remove(place);
    if (!change.isRemoval) count(place.type(), change.befalling, -1);
  }

  private void count(int type, List<Surprise> befalling, long by) {
    totals.merge(type, by, Long::sum);
    befalling.forEach(it -> counts.merge(it, by, Long::sum));
  }

  /** What the program would do, or nothing. */
  synchronized String inWords() {
    return surprises.stream()
        .filter(it -> counts.getOrDefault(it, 0L) > 0)
        .map(it -> it.inWords(counts.get(it) + " of the " + totals.get(it.type().id())))
        .collect(Collectors.joining(", and "));
  }
}
