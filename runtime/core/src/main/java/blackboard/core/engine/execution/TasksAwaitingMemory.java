package blackboard.core.engine.execution;

import blackboard.core.engine.scheduling.Task;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks that wait for room in their space, ranked by how little they would grow it. */
final class TasksAwaitingMemory {
  private static final int RANKS = 8;

  /** A task, with what its last attempt would have done. */
  record Waiting(Task task, TaskGrowth growth) {}

  /** A task here must cost next to nothing, so neighbours that are alike share their growth. */
  private record Rank(ArrayDeque<Task> tasks, ArrayDeque<TaskGrowth> growths) {
    Rank() {
      this(new ArrayDeque<>(0), new ArrayDeque<>(0));
    }

    void add(Task task, TaskGrowth growth) {
      tasks.add(task);
      growths.add(growth.equals(growths.peekLast()) ? growths.getLast() : growth);
    }

    boolean isEmpty() {
      return tasks.isEmpty();
    }

    Waiting removeFirst() {
      return new Waiting(tasks.removeFirst(), growths.removeFirst());
    }
  }

  private final List<Rank> ranks = Stream.generate(Rank::new).limit(RANKS).toList();
  private long count;
  private int nextToRetry;

  void add(Task task, TaskGrowth growth) {
    ranks.get(Math.min(RANKS - 1, (int) ((1 - growth.share()) * RANKS))).add(task, growth);
    count++;
  }

  long count() {
    return count;
  }

  /** For when there is room again: first come, first served. */
  @Nullable Waiting pollOldest(Predicate<TaskGrowth> fits) {
    for (Rank rank : ranks) {
      if (!rank.isEmpty() && fits.test(rank.growths.getFirst())) {
        count--;
        return rank.removeFirst();
      }
    }
    return null;
  }

  /** For when there is little: a tree of tasks needs the least room if it is walked depth first. */
  @Nullable Waiting pollNewest(Predicate<TaskGrowth> fits) {
    for (Rank rank : ranks) {
      if (!rank.isEmpty() && fits.test(rank.growths.getLast())) {
        count--;
        return new Waiting(rank.tasks.removeLast(), rank.growths.removeLast());
      }
    }
    return null;
  }

  /** Gives each task in turn, provided that those given are added again or done with. */
  @Nullable Task pollAny() {
    while (count > 0) {
      Rank rank = ranks.get(nextToRetry);
      nextToRetry = (nextToRetry + 1) % RANKS;
      if (!rank.isEmpty()) {
        count--;
        return rank.removeFirst().task;
      }
    }
    return null;
  }

  /** The oldest of those that would grow the space least. */
  Optional<Waiting> first() {
    return ranks.stream()
        .filter(rank -> !rank.isEmpty())
        .findFirst()
        .map(rank -> new Waiting(rank.tasks.getFirst(), rank.growths.getFirst()));
  }
}
