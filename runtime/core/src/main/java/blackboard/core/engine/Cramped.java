package blackboard.core.engine;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks that wait for room in their space, ranked by how little they would grow it. */
final class Cramped {
  private static final int RANKS = 8;

  /** A task, with what its last attempt would have done. */
  record Waiting(Task task, Growth growth) {}

  private final List<ArrayDeque<Waiting>> ranks =
      Stream.generate(() -> new ArrayDeque<Waiting>(0)).limit(RANKS).toList();
  private long count;
  private int nextToRetry;

  void add(Task task, Growth growth) {
    ranks
        .get(Math.min(RANKS - 1, (int) ((1 - growth.share()) * RANKS)))
        .add(new Waiting(task, growth));
    count++;
  }

  long count() {
    return count;
  }

  /** For when there is room again: first come, first served. */
  @Nullable Waiting pollOldest(Predicate<Growth> fits) {
    for (ArrayDeque<Waiting> rank : ranks) {
      if (!rank.isEmpty() && fits.test(rank.getFirst().growth)) {
        count--;
        return rank.removeFirst();
      }
    }
    return null;
  }

  /** For when there is little: a tree of tasks needs the least room if it is walked depth first. */
  @Nullable Waiting pollNewest(Predicate<Growth> fits) {
    for (ArrayDeque<Waiting> rank : ranks) {
      if (!rank.isEmpty() && fits.test(rank.getLast().growth)) {
        count--;
        return rank.removeLast();
      }
    }
    return null;
  }

  /** Gives each task in turn, provided that those given are added again or done with. */
  @Nullable Task pollAny() {
    while (count > 0) {
      Waiting first = ranks.get(nextToRetry).poll();
      nextToRetry = (nextToRetry + 1) % RANKS;
      if (first != null) {
        count--;
        return first.task;
      }
    }
    return null;
  }

  /** The oldest of those that would grow the space least. */
  Optional<Waiting> first() {
    return ranks.stream().filter(rank -> !rank.isEmpty()).findFirst().map(ArrayDeque::getFirst);
  }
}
